# A restart did not help a writer whose next block every peer had pruned

**Found by** a tester of the operator's tools. The writer was 13 minutes behind and stayed there.

**Cause.** A node asked the archive only if it was an hour behind, but peers need to keep only five minutes.

**Fix.** A node that takes no snapshots asks from five minutes on.

**Cost.** Such a restart waits up to 10 seconds for an archive that hangs.

**Test.** `a_restarted_writer_imports_the_blocks_that_its_peers_can_have_pruned`.
