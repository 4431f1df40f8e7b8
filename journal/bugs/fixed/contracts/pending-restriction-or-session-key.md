# A pending session key or restriction undid a later change

**Found by** a tester of accounts and rights.

**Symptom.** A change waited at a partitioned follower, and was repeated and undone elsewhere. After the partition it
reinstated a removed session key, banned an account again, or removed a restored role or full key.

**Cause.** `tx sign` and the TypeScript client attached no base to a session key. The base of a restriction held only
the value, which the later grant had restored, and `remove_key` had no base.

**Fix.** Both attach the base, and `createSession` repeats a stale addition unless its key may have been revoked. In protocol
version 4 the revision counts each kind of restriction, and a base includes the count of its own kind. One count for
all kinds would let an account block its ban. `remove_key` takes a base with its key's earlier removals, which the
commands attach.

**Failed attempt.** Repeating only the renewal of an active key made a sign-in fail right after a sign-out, which the
game's tests showed.

**Cost.** 48 bytes in the revision, a field in the API, and two more requests for each session key. `tx sign` needs a
node for one. Later fixes cover [the removal of another session key](../commands/batch-rotation-loses-session.md), and
[pauses and the clients' restrictions](pending-pause-or-restriction.md).

**Test.** `pending_restriction_is_stale_only_after_its_own_repetition_was_undone`,
`signed_addition_reinstates_no_removed_session_key`, `key-changes.test.ts`.
