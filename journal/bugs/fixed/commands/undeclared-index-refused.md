# An index that lost only its `#[table]` blocked every upgrade

**Found by** a tester of the clients.

**Symptom.** Each later `contract deploy` was refused with "a version without it may have changed rows".

**Cause.** The check took an index that the ABI does not declare for one that the module does not update.

**Fix.** It asks each module since the last declaration which indexes it updates.

**Cost.** One download for each such module.

**Test.** `index_stays_complete_without_its_attribute`.
