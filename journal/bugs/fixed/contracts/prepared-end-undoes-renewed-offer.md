# A prepared `end-sponsorship` ends an offer that was renewed after a recovery

**Found by** a tester of the fixes of accounts and rights.

**Symptom.** After a recovery that kept the key, a transaction prepared before it ended the renewed offer.

**Cause.** A recovery ended the offer without counting that in `restriction_counts`, so an equal offer restored the base.

**Fix.** It counts.

**Cost.** None.

**Test.** `pending_end_of_a_sponsorship_is_stale_after_a_recovery`.
