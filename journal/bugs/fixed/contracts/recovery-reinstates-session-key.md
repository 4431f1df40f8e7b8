# A pending recovery reinstated a removed session key

**Found by** a developer who ran every pair of key changes before a pending one. No release has the account bases.

**Symptom.** Another account's `set_keys` listed a session key. The owner added and removed that key meanwhile, and the
pending action brought it back.

**Cause.** The revision's `revoked_keys` held only full keys.

**Fix.** It holds removed session keys too.

**Cost.** Sign-outs use up its 32 entries, so a recovery that is 32 removals old can miss one.

**Test.** `no_order_of_two_changes_lets_a_pending_one_reinstate_a_removed_key`.
