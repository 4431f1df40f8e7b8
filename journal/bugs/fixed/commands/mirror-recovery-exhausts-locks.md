# A mirror of thousands of event tables cannot follow a recovery

**Found by** a model that read the mirror's fixes, and then shown with 1,500 event tables and a small lock table. The mirror retried `out of shared memory`, and another session's query got that error too.

**Cause.** One transaction deleted the abandoned events from every table, and held two locks for each.

**Fix.** The mirror first asks each table for its greatest height, and deletes only from those with abandoned events. The cursor's guard fails the transaction if another mirror has written meanwhile.
Several transactions were rejected: a reader would see the old cursor without its events.

**Test.** `mirror_follows_a_recovery_with_more_tables_than_one_transaction_can_lock` failed without the fix.

**Cost.** One query for each table after a recovery. Abandoned blocks with thousands of different kinds of event still need a higher `max_locks_per_transaction`, which the warning names.
