# An upgrade of two tables deadlocks with the queries that join them

**Found by** a model that tested the mirror's fixes. An upgrade appended a field to a table and to an event, beside six sessions that joined both. In two runs, 9 and 14
queries failed with `deadlock detected`, and in one the mirror stood still for over 75 s. Release 0.5.0 failed such queries too.

**Cause.** One transaction altered both tables. While it waited for the first, new queries locked the second and queued behind it. If PostgreSQL aborted the mirror, that
began again with [its shortest timeout](overlapping-queries-stall-mirror.md).

**Fix.** A transaction alters one table at most. All but the last get their columns before the upgrade's block, as tables beyond the first hundred are created before it.
No order of the locks suits every query.

**Test.** `upgrade_of_two_tables_does_not_deadlock_with_queries_that_join_them` failed without the fix.

**Cost.** One transaction for each altered table, and a reader can see a new column one block early. If the mirror restarts between those transactions, a column whose type
has changed is renamed again. That leaves empty columns such as `NAME_old_2`, and the old values stay in `NAME_old`.
