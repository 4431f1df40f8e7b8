# Restoring the archive's writer left a permanent gap

**Found by** a tester of the operator's tools. An emptied writer started from a peer's snapshot while the
archive was down, or from a recent snapshot file. The blocks before it were never archived.

**Cause.** Nothing compared the snapshot's height with the end of the archive, and an unavailable archive
counted as empty.

**Fix.** `snapshot import` on a writer fails unless it has listed the archive, and that is empty or reaches the
snapshot. A running writer replays its peers' blocks. Fetching the gap from peers afterwards was rejected,
because they may have pruned it by then.

A tester showed that the first version left an empty writer at height 0 after an outage at its start. So a
writer that finds no peer with its next block for about 25 seconds restarts its process, which imports the
archive, if that reaches the peers' oldest block. The second version took the snapshot if it did not, and the
tester got the gap back by pausing the only peer with every block. The writer waits instead, and logs the remedy.

**Cost.** An empty writer whose archive is empty or down replays from genesis if a peer has every block. If the
blocks after the archive's last are really lost, each empty writer needs the operator to accept the gap.

**Test.** `a_restored_writer_leaves_no_gap_in_the_archive`,
`an_empty_writer_takes_no_snapshot_beyond_the_end_of_the_archive`,
`an_empty_writer_imports_the_archive_after_an_outage_at_its_start`,
`an_empty_writer_skips_blocks_only_if_the_operator_allows_it`.
