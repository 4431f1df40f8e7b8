# Concurrent renewals of one session key can fail as stale

Status: open.

**Found by** a tester of the fixes of accounts and rights.

**Symptom.** Of 8 concurrent `createSession` calls for one key, 3 failed with `stale_account_change`. It is a regression of [tying session keys to a base](bug-pending-restriction-or-session-key.md).

**Attempts.** None, for lack of time.

**Test.** None yet.
