# A restore failed on an intact archive whose last block had no certificate of its own

**Found by** a tester of the operator's tools.

**Symptom.** `blocks import --from-archive` ended at 126 of 127 and reported a missing block.

**Cause.** It compared the last certified block with the archive's end.

**Fix.** It compares the last replayed block, and warns about those that it cannot prove.

**Cost.** None.

**Test.** `archive_restore::an_import_succeeds_if_the_last_archived_block_has_no_certificate`.
