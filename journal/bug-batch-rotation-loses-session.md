# A signed batch that replaces a session key leaves neither key

Status: open.

**Found by** a tester of the fixes of accounts and rights.

**Symptom.** A `tx sign` batch removed one session key and added another, and the account ended with neither. It is a regression of [tying session keys to a base](bug-pending-restriction-or-session-key.md).

**Attempts.** None, for lack of time.

**Test.** None yet.
