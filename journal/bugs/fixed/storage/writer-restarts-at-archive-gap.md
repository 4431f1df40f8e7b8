# An emptied writer restarted forever if its archive had a gap and no later snapshot

**Found by** a tester of the operator's tools.

**Symptom.** It restarted every 43 s, and did not log the remedy.

**Cause.** It checked that the archive had its next block and reached its peers, but not that the two were
connected.

**Fix.** It follows the archive from its own block or from the latest snapshot. If that ends before its peers'
blocks, it waits and logs the remedy.

**Cost.** The operator still has to set `archive.read_only` until it has caught up.

**Test.** `archive_restore::a_gap_within_the_archive_does_not_make_a_writer_restart`.
