# A writer's restart discarded a SIGTERM

**Found by** a tester of the operator's tools. A writer whose archive returned during its drain restarted, and kept running.

**Cause.** The fault that requests the restart ended the drain, and nothing recorded the signal.

**Fix.** A node that has received SIGTERM exits instead.

**Cost.** None known. The import waits for the node's next start.

**Test.** `archive_restore::a_writer_does_not_restart_after_sigterm`.
