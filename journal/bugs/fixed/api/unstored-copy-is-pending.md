# A valid copy that the pool did not store was answered `pending`

A tester of the fixes for draws and rights found it by reading.

**Cause.** Any refusal of an id became `pending` if the node kept an invalid copy of it, including `mempool_full` for a copy with valid keys.

**Fix.** An invalid copy overrides only the refusal of a copy with the same keys, or with an invalid signature.

**Cost.** None known.

**Tests.** `valid_copy_of_a_revoked_call_is_refused_by_a_full_pool`.
