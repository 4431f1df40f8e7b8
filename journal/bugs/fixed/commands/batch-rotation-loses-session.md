# A signed batch that replaces a session key leaves neither key

**Found by** a tester of the fixes of accounts and rights.

**Symptom.** A `tx sign` batch removed one session key and added another, and the account ended with neither. It is a regression of [tying session keys to a base](../contracts/pending-restriction-or-session-key.md).

**Cause.** The base of a session key held the number of all removals of session keys, so the first line made the second stale.

**Fix.** The chain also accepts a base from before the latest removals, if `revoked_keys` shows that none of them
concerned a listed key. The base holds `revocation_count` and `session_removal_count` separately for that, because
their sum would let a revocation pass for a removal.

**Cost.** A stale action takes up to 33 hashes in place of one. After more than 32 removals a pending session key is stale.

**Test.** `signed_batch_replaces_a_session_key`, `pending_session_key_survives_up_to_32_removals_of_other_session_keys`.
