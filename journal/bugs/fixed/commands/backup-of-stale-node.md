# A backup of a stale node gave no warning

**Found by** a tester of the operator's tools. `snapshot export` and `state dump` succeeded at height 6 while
the chain was at 46.

**Cause.** They ignored the node's readiness, as did `blocks export`.

**Fix.** They warn and add `"stale": true`. They do not fail, because a halted chain needs backups.

**Cost.** None.

**Test.** `a_backup_of_a_node_that_is_not_ready_is_marked_as_stale`.
