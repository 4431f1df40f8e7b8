# Of two expired session keys that were renewed at once, one failed

**Found by** a tester of the fixes of accounts and rights.

**Symptom.** 10 of 20 `createSession` calls failed as stale. It was a regression of [limiting the retry](../contracts/retry-undoes-shortened-session.md).

**Cause.** Each addition drops all expired keys, and the other renewal took its key's absence for a later change.

**Fix.** The absence of a key that had expired before the call is no change.

**Cost.** None.

**Test.** "two expired session keys are renewed concurrently" in `key-changes.test.ts`.
