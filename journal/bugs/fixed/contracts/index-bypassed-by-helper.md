# A helper that took `&Table` wrote an `IndexedTable` without its indexes

**Found by** a tester of contract execution.

**Symptom.** A leaderboard lacked its best player.

**Cause.** `IndexedTable` dereferenced to `Table`.

**Fix.** It has its own read methods and no conversion. Indexes inside `Table` would have raised the fuel of every
table.

**Cost.** Such a helper must take `&IndexedTable`.

**Test.** The `compile_fail` example of `IndexedTable`.
