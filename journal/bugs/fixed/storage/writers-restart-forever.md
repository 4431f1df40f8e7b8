# Emptied writers restarted forever if the only survivor was not a seed

**Found by** a tester of the operator's tools.

**Symptom.** After 180 s four producers were at height 0, although the archive and a pruned follower had every
block. Release 0.3.0 caught up.

**Cause.** Any peer could cause the restart, but only a seed could confirm the import that it was for.

**Fix.** The new process gets that peer's address in its environment, and asks it like a seed.

**Cost.** None.

**Test.** `archive_restore::an_empty_writer_without_a_running_seed_reaches_the_blocks_of_a_pruned_follower`.
