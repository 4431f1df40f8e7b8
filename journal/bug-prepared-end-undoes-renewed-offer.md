# A prepared `end-sponsorship` ends an offer that was renewed after a recovery

Status: open.

**Found by** a tester of the fixes of accounts and rights.

**Symptom.** After a recovery that kept the key, a transaction prepared before it ended the renewed offer.

**Attempts.** None, for lack of time.

**Test.** None yet.
