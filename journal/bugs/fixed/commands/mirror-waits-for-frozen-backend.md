# The mirror waits for good on a frozen database

**Found by** the model that [added the mirror's timeouts](mirror-hangs-on-database.md), as what that fix left open.

**Cause.** The kernel of a frozen server acknowledges data and keepalives, and no statement had a timeout.

**Fix.** `BEGIN` and the short queries time out after `tcp_user_timeout`. A transaction may take any time, so at that interval a new connection asks whether it is still in progress.
If the server does not answer, or denies it, the mirror connects again, to the first server that answers. A timeout for whole transactions was rejected: it would repeat the long
deletion after a recovery, and leave a backend behind for each attempt that waits for a lock.

**Test.** `mirror_outlasts_a_long_statement_and_leaves_a_server_that_freezes_within_it` and `mirror_leaves_a_backend_that_freezes_between_two_transactions` stop real processes. Both failed without the fix.

**Cost.** One connection every 30 s during a long transaction. If a single backend freezes within a transaction while its server works, it keeps its locks, and PostgreSQL cannot end it.
No client can write those rows until it continues, so the mirror waits, with a warning.
