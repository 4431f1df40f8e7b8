# A pending grant undid a revocation that had restored the account

**Found by** a tester of the fixes for draws and rights.

**Symptom.** Under protocol version 4, a `recover` that added a key waited at a partitioned follower. The operator
repeated it elsewhere, the key was revoked, and the first copy then reinstated it.

**Cause.** The account base was a digest of values only, and the revocation had restored those values. Roles,
limits, session keys and sponsorships had the same fault.

**Fix.** A record beside the account counts its revocations, and the base of a grant includes the count.
Restrictions do not depend on it, so an owner cannot block a ban. A field in the account itself would have broken
earlier clients' proofs.

**Cost.** Up to 1 KiB of state for each account with a revocation, and one more read for each account query. Any
revocation, except [that of a session key](../clients/sign-out-fails-grant.md), makes the account's pending grants stale.

**Test.** `pending_grant_is_stale_after_its_repetition_was_revoked`, `version_3_stores_no_revision`,
`key-changes.test.ts`.
