# A restore ignored a snapshot above the archive's last pack

**Found by** a model that tested the operator's tools of 0.5.0. After a total loss, `blocks import --from-archive` exited with 0 at block 895 although the bucket had a complete snapshot at 10,890,
and `chain resume` reported no abandoned block.

**Cause.** A writer uploads a snapshot before its backlog of packs. The import skipped a snapshot that no pack led to, because before incarnations it
could be of an abandoned branch. Every question about the archive's end looked at packs only.

**Fix.** A snapshot above the last pack counts for the import, `chain resume` with its wait, and `chain create`. Its directory tells its incarnation. Within
incarnation 0, its seeds tell whether release 0.4.0 has abandoned it. The import takes it unless a seed has the blocks in between. A node that keeps every block replays the packs first.
A writer that prunes must leave no gap that an unreachable node could fill, so its import fails and names the snapshot.

A first version took such a snapshot whenever it could, also at a node's start. The node then answered `archive_unavailable` for all older blocks until the packs reached it.

A relative: a node that may not replace its history stopped for good at lost blocks. It now continues with the first snapshot after them.

**Cost.** A pruning writer's import without a running seed now fails while a snapshot is ahead of the packs, which is also so for up to a minute after each hourly snapshot.
A snapshot that 0.4.0 abandoned counts as live if the archive has no block above that fork, since nothing there tells the branches apart.

**Tests.** `a_snapshot_above_the_last_pack_is_imported_or_named`, `a_snapshot_above_the_last_pack_counts_unless_release_0_4_0_has_abandoned_it` and
`a_node_that_keeps_every_block_imports_past_lost_blocks`.
Each failed without the fix, and the tester's script no longer shows the bug.

A model that tested this fix found that `chain resume` recorded no lost blocks if the archive had that snapshot and no pack, so no node that keeps every block could
import it afterwards. It now records them from block 0 on; `a_recovery_declares_the_blocks_before_the_snapshot_of_an_archive_without_packs` failed without that.
