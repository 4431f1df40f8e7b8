# A pending `add_key` can reinstate an expired session key that another addition has dropped

**Found by** a tester of the fixes of accounts and rights.

**Symptom.** An addition of a new key for an hour is delayed. The key gets a session of 2 s, which expires, and another
key's addition drops it. The delayed addition then executes, in 2 of 2 runs. Release 0.3.0 does the same.

**Cause.** Dropping an expired key leaves no trace in the revision, so the base is that of an absent key again.

**Attempts.** No fix was built. Three were rejected on paper:

| Rule | Problem |
|---|---|
| Add dropped keys to `revoked_keys` | A renewal could not tell a drop from a sign-out, so [concurrent renewals](../clients/expired-sessions-renewal-fails.md) would fail again |
| Count the drops in every session key's base | In a batch of two additions, the first would make the second stale |
| Keep a key for a transaction's lifetime after its expiry | It misses an expiry that is set in the past, and fills the account's 32 keys sooner |

**Fix.** Under protocol version 5 a key keeps the [slot of its last change](../../../decisions/protocol/change-slots.md)
after it is dropped. Version 4 keeps the fault.

**Test.** `pending_addition_is_stale_after_its_key_expired_and_was_dropped`.
