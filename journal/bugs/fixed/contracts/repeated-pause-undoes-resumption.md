# A pause that was signed during a pause undid the resumption

**Found by** a tester of the fixes of accounts and rights.

**Symptom.** A second moderator's delayed pause took effect after the operator had resumed the contract.

**Cause.** A resumption did not advance `pause_count`, which is the whole base.

**Fix.** Every `set_paused` counts.

**Cost.** Of two concurrent resumptions, the second fails as stale.

**Test.** `repeated_pause_is_stale_after_a_resumption`.
