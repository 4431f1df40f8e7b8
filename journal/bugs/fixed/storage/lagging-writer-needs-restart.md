# A writer with some blocks stayed behind its pruned peers until someone restarted it

**Found by** a tester of data loss by reading, and a tester of the operator's tools with an S3 outage during the
import at startup.

**Symptom.** The archive had the missing blocks, but the log advised a peer or a backup.

**Cause.** Only a writer that had started empty asked its archive while it ran.

**Fix.** Every writer that prunes does so, and restarts itself if the archive continues its branch. If the archive
lacks the blocks, as after a long outage of the only writer, it waits and logs the remedy: only the operator can
accept a gap.

**Cost.** None.

**Test.** `archive_restore::a_running_writer_whose_peers_lack_its_next_block_imports_the_archive`.
