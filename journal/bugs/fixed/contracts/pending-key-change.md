# A pending change of keys undid a later revocation

**Found by** a review of the code; a tester of accounts and rights reproduced it.

**Symptom.** A `recover` that waited at a partitioned follower executed after a later one, and reinstated the
revoked key.

**Cause.** Only the command compared the state, up to five minutes before the execution.

**Fix.** Under protocol version 4, a change can carry a digest of what it replaces, and fails as
`stale_account_change` if that differs. The commands and the TypeScript client attach it. It is an optional trailing
argument, so actions keep their names and earlier clients keep working. A revision counter in every digest would let
an owner block a ban. [One revocation](../storage/revocation-restores-base.md) and
[recoveries](../recovery/thief-blocks-recovery.md) needed further fixes.

**Cost.** A protocol version, 32 bytes, and two requests for each change.

**Test.** `account_bases`, `key-changes.test.ts`.
