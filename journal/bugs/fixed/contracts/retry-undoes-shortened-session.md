# `createSession` can reinstate a shortened session

**Found by** a tester of the fixes of accounts and rights.

**Symptom.** Its retry reinstated, for an hour, a key that had been shortened and had expired. Release 0.3.0 gives the same result.

**Cause.** The retry looked only for a removal of the key, and a shorter expiry is none.

**Fix.** An addition is repeated only if the key's session is unchanged, as after the addition of a full key.

**Cost.** None.

**Test.** "a delayed renewal does not reinstate a session that was shortened and has expired" in `key-changes.test.ts`.
