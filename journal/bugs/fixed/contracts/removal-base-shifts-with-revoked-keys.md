# With 32 revoked keys, the wrong removals made a pending `remove_key` stale

**Found by** a tester of the fixes of accounts and rights.

**Symptom.** The removal of another key made it stale, so its key stayed valid, and the removal and restoration of its own key did not.

**Cause.** The base held the key's entries in `revoked_keys`, and each new entry evicts the oldest.

**Fix.** The base holds `revoked_key_count`, which replaces `session_removal_count`, and stays current while none of the
later entries is its key, as [for session keys](../commands/batch-rotation-loses-session.md).

**Cost.** After more than 32 later entries a removal is stale. A recovery still counts entries, because a thief could
otherwise make it stale with 33 keys. Evictions can shift that count only for a recovery to a key that was revoked before.

**Test.** `pending_removal_depends_only_on_its_own_key_while_revoked_keys_is_full`.
