# After a repeated recovery, lost blocks were answered as retryable

**Found by** a tester of the operator's tools.

**Symptom.** Two recoveries from snapshots left `lost/1024-1520` and `lost/1024-1639`. Of the 616 lost blocks, 497 gave
`archive_unavailable` instead of `history_unavailable`, and counted as errors of the archive.

**Cause.** A record applies only if the block after it is readable, and only the first matching record was tried.

**Fix.** Every matching record is tried. Merging the records would extend one whose gap a writer has filled.

**Cost.** A read of a lost block repeats the check in the archive for each matching record. Its time was not measured.

**Test.** `a_repeated_recovery_extends_the_lost_blocks`.
