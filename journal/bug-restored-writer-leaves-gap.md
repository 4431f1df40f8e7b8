# Restoring the archive's writer left a permanent gap

**Found by** a tester of the operator's tools. An emptied writer started from a peer's snapshot while the
archive was down, or from a recent snapshot file. The blocks before it were never archived.

**Cause.** Nothing compared the snapshot's height with the end of the archive, and an unavailable archive
counted as empty.

**Fix.** A writer takes a snapshot only if it has listed the archive, and that is empty or reaches the snapshot.
Otherwise it replays, and `snapshot import` fails. Fetching the gap from peers afterwards was rejected, because
they may have pruned it by then.

**Cost.** An empty writer whose archive is down replays from genesis, or waits for a restart if its peers have
pruned.

**Test.** `a_restored_writer_leaves_no_gap_in_the_archive`,
`an_empty_writer_takes_no_snapshot_beyond_the_end_of_the_archive`.
