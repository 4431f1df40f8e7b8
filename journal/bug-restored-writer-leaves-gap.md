# Restoring the archive's writer left a permanent gap

**Found by** a tester of the operator's tools. An emptied writer started from a peer's snapshot while the
archive was down, or from a recent snapshot file. The blocks before it were never archived.

**Cause.** Nothing compared the snapshot's height with the end of the archive, and an unavailable archive
counted as empty.

**Fix.** `snapshot import` on a writer fails unless it has listed the archive, and that is empty or reaches the
snapshot. A running writer replays its peers' blocks. Fetching the gap from peers afterwards was rejected,
because they may have pruned it by then.

The first version refused every such snapshot of a peer. A tester of the fix showed that empty writers then
never joined a network that was recovered from a snapshot, and never caught up after an outage at their start.
So a writer that finds no peer with its next block for about 25 seconds compares the peers' oldest block with
the archive's last. If blocks are missing between them, it takes the snapshot. Otherwise it restarts its
process, which imports the archive.

**Cost.** An empty writer whose archive is empty or down replays from genesis if a peer has every block. A gap
still arises if every node with those blocks is unreachable; one of them fills it when it becomes a writer.

**Test.** `a_restored_writer_leaves_no_gap_in_the_archive`,
`an_empty_writer_takes_no_snapshot_beyond_the_end_of_the_archive`,
`an_empty_writer_imports_the_archive_after_an_outage_at_its_start`,
`an_empty_writer_takes_a_snapshot_if_no_peer_can_continue_the_archive`.
