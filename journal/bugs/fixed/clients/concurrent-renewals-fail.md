# Concurrent renewals of one session key can fail as stale

**Found by** a tester of the fixes of accounts and rights.

**Symptom.** Of 8 concurrent `createSession` calls for one key, 3 failed with `stale_account_change`. It is a regression of [tying session keys to a base](../contracts/pending-restriction-or-session-key.md).

**Cause.** Each renewal makes the others stale, and each was repeated at most five times, so one succeeded in each round.

**Fix.** A renewal that finds its session changed and active counts as the earlier of the two, and returns. So does
one that waited for another tab's identical transaction, whose `stale_account_change` was not handled.

**Cost.** The session can be shorter than the caller asked for, as when the same calls execute in the other order.

**Test.** "concurrent renewals of one session key all succeed" in `key-changes.test.ts`.
