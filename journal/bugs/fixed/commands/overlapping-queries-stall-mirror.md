# Overlapping queries keep the mirror from adding a column

**Found by** a model that tested the mirror's fixes. Beside six sessions with queries of 3 to 6 s, the mirror stood still for over 90 s after an upgrade. Release 0.5.0 took 4 s.

**Cause.** `ALTER TABLE` [gave up after 1.2 s](mirror-hangs-on-database.md), so that it would not hold up readers behind one long query. Some query always had more than that left.

**Fix.** After a timeout, the mirror rolls back and waits, outside the lock's queue, until the transactions that were in its way have ended. The next timeout is four times as
long. One long report therefore holds up other readers once, for 1.2 s, where it did so every few seconds. A longer timeout alone would block them for most of that report.

**Test.** `mirror_adds_a_column_although_long_queries_always_overlap` failed without the fix. `indexed_text_a_long_query_and_a_column_named_true…` still covers the readers.

**Cost.** The first case now takes 12 s. If long queries never pause, new readers finally wait for the rest of one of them. PostgreSQL cannot add a column otherwise.
