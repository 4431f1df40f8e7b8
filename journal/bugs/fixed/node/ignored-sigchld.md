# A node that inherited an ignored SIGCHLD compiled nothing

**Found by** a tester of the core.

**Symptom.** Every compilation failed with `No child processes`, and long calls expired.

**Cause.** The kernel discarded the compiler's exit status.

**Fix.** The node installs a handler at its start.

**Cost.** None.

**Test.** `child_has_an_exit_status_although_the_launcher_ignores_sigchld`.
