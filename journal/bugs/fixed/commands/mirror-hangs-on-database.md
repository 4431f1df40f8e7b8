# The mirror hangs on a vanished or hung database, and blocks its readers

**Found by** two models that compared the mirror with PostgreSQL's documents and with public reports. It followed a failover after 950 s, never left a
host that accepted TCP without answering, retried for good with 4,000 tables, and made every reader wait behind a long query at an upgrade.

**Cause.** Keepalives do not probe a connection with unacknowledged data. The library's `connect_timeout` covers only TCP. One transaction created all
tables, and PostgreSQL's lock table is small. `ALTER TABLE` waited without a timeout, ahead of later readers.

**Fix.** `tcp_user_timeout` defaults to 30 s. Each host gets its own attempt under `connect_timeout`. A transaction creates or copies at most 100
tables, and has the blocks of one schema. A lock times out after 1.2 s, which outlasts the 1 s after which an autovacuum yields.

**Test.** `mirror_leaves_a_host_that_accepts_a_connection_and_does_not_answer` and `mirror_creates_more_tables_than_one_transaction_can_lock` failed without
the fix. `indexed_text_a_long_query_and_a_column_named_true…` covers the readers. A unit test checks the timeout's setting, and a run with dropped packets its effect.

**Cost.** During such an upgrade a reader can wait 1.2 s, and the cursor stands until the long query ends. Later fixes handle
[overlapping queries](overlapping-queries-stall-mirror.md) and [a frozen server](mirror-waits-for-frozen-backend.md). So does one for [the deletion after a recovery](mirror-recovery-exhausts-locks.md).
