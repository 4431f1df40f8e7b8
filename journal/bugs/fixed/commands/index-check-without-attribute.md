# `contract deploy` skipped an index without `#[table]`

**Found by** a tester of histories and exports.

**Symptom.** A new index listed 0 of 2 rows.

**Cause.** The API cannot read such an index.

**Fix.** The active module runs beside the new one, and both must compute the same entry for each row.

**Cost.** The active module is downloaded.

**Test.** `upgrade_checks::index_without_an_attribute_is_checked`.
