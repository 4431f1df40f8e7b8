# Replaced blocks below a gap can stay readable

**Found by** a model that checked the tests which were changed when [a history became a set of ranges](../../decisions/storage/history-as-ranges.md). It has not been shown on real processes.

**Symptom.** A node whose final blocks were replaced without an incarnation, and which then installs a snapshot of the other branch, serves its own blocks below the gap. Only a recovery of release 0.4.0
or earlier, or [volume snapshots beyond the fault bound](../limits/volume-snapshots-replace-blocks.md), replace blocks in that way. Release 0.5.0 hid all blocks below a gap, and so lost the genuine ones.

**What is detected.** The snapshot's seeds reveal another branch at once, unless it has used the same views or the node's last block is over 172,800 blocks older. A node that keeps every block also detects it when the gap closes.

**Why the rest stays.** Such a node has the same inputs as one whose blocks are genuine and whose peers have pruned the next ones. Hiding the blocks in both cases is the
[loss that this design fixes](../fixed/storage/snapshot-hides-own-blocks.md). Comparing with the snapshot's recent headers was considered: they cover 600 slots, within which peers have the next block, and fetching that already shows the conflict.

**Test.** `known_issue_snapshot_of_a_branch_with_the_same_seeds_hides_the_earlier_blocks` is expected to fail.
