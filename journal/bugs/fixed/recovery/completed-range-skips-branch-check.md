# A feed that resumed after its last block ended without a check of the branch

**Found by** a tester of the fixes, by reading.

**Symptom.** With `after` at or above `to_height`, an abandoned block that was not cached gave a normal end.

**Cause.** The subscription counted as ended before its check had run.

**Fix.** It ends only after the check.

**Cost.** Such a subscription ends only after the read of that block's header. The delay was not measured.

**Test.** `completed_range_is_checked_against_the_live_branch`.
