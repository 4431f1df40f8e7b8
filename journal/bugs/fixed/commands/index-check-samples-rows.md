# `contract deploy` accepted an index function that changed only after the first 200 rows

**Found by** a review of index upgrades; a tester of histories and exports reproduced it.

**Symptom.** The index listed 250 of 300 rows.

**Cause.** The check looked up the entries of 200 rows.

**Fix.** It reads each index into memory and computes the entries of every row, all at one height. Above a million
rows it refuses.

**Cost.** An upgrade reads each indexed table and its indexes twice, and needs `--force` above a million rows.

**Test.** `upgrade_checks::changed_index_function_is_compared_on_each_row`.
