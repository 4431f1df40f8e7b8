# A node with a read-only archive pruned blocks that the archive lacked

**Found by** a tester of the operator's tools. With the archive down, two followers deleted blocks 0 to 895 and
then answered `archive_unavailable` for them.

**Cause.** Only a writer waited for the archive.

**Fix.** Every node with an archive prunes through the same path, which compares the archived pack with the
local one first.

**Cost.** Each follower downloads each pack once, 0.45 MB/s at 4,000 transactions a second. Its disk fills while
no writer runs, or if it has blocks from before the archive's first one.

**Test.** `a_read_only_node_prunes_only_packs_that_are_intact_in_the_archive`.
`a_node_that_a_full_disk_stopped_prunes_before_its_next_block` expected the bug, and holds a reader to the
writer's assertions instead.
