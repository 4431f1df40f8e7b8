# A table export that resumed after a recovery mixed two branches

**Found by** a review of the history code; a tester of the operator's tools reproduced it.

**Symptom.** The file had a debit of 777 coins that nobody received, with exit code 0.

**Cause.** The saved position had a height and no block id.

**Fix.** The position has the block's id, which is compared on resumption and at the end. On a mismatch the export
starts again.

**Cost.** Two or three more requests. A table export that 0.3.0 interrupted starts again.

**Test.** `export_consistency::table_export_that_resumes_after_a_recovery_has_no_abandoned_rows`.
