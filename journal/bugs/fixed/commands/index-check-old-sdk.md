# `contract deploy` checked no index of a module built with the SDK of 0.2.0

**Found by** a tester of histories and exports.

**Symptom.** A new index listed 0 of 2 rows.

**Cause.** Such a module does not export its index functions, so no row was read.

**Fix.** A new table that has the shape of an index is treated as one, and refused while the table whose key it
extends has rows. A changed function of such a module cannot be seen.

**Cost.** The guess refused a set whose key ends in another table's, as a tester of the fixes found. The SDK now
marks its modules with the section `meterchain.indexes`, and only unmarked ones are guessed at. Those need the new
SDK or `--force` for such a set (`upgrade_checks::new_set_is_not_taken_for_an_index`).

**Test.** `upgrade_checks::index_of_an_sdk_without_index_exports_is_checked`.
