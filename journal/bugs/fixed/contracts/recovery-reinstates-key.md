# A pending recovery reinstated a key that the owner had added and revoked

**Found by** a tester of the last fixes.

**Symptom.** A recovery to a key waited at a partitioned follower. The owner installed that key and replaced it, and
the recovery then locked the owner out.

**Cause.** To keep [a thief from blocking it](../recovery/thief-blocks-recovery.md), a recovery to new keys ignored all of
the account's own changes.

**Fix.** The account's revision lists its latest 32 revoked full keys, and the base of a recovery counts those that
it would install.

**Cost.** Up to 1 KiB of state for each account. A thief who learns a recovery's keys before it executes can stop it
by adding and revoking one, until the account is banned. A key is forgotten after 32 later revocations.

**Test.** `pending_recovery_reinstates_no_key_that_the_owner_has_added_and_revoked`, `key-changes.test.ts`.
