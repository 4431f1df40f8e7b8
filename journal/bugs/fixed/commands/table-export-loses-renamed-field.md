# A table export at mixed heights wrote nulls for a renamed field

**Found by** a tester of histories and exports.

**Symptom.** After an upgrade renamed a field, 1,500 of 2,500 rows had a null, with exit code 0.

**Cause.** The columns came from the first ABI, and a field that a page lacked became a null.

**Fix.** After each page that is read at a new height, the export compares the columns of the active ABI with its
own, and starts again if they differ.

**Cost.** With `--allow-mixed-heights`, three more requests for each 1,000 rows.

**Test.** `export_consistency::table_export_at_mixed_heights_keeps_a_field_that_is_renamed_meanwhile`.
