# `createSession` can reinstate a shortened session

Status: open.

**Found by** a tester of the fixes of accounts and rights.

**Symptom.** Its retry reinstated, for an hour, a key that had been shortened and had expired. Release 0.3.0 gives the same result.

**Attempts.** None, for lack of time.

**Test.** None yet.
