# A call that the node would never offer again stayed `pending`

A tester of the fixes for hangs saw it after a short ban, and a tester of the core with two copies of one call. Clients do not resend a pending call, so it expired.

**Cause.** The node kept the id of an invalid call whose bytes did not fit. It tried only once to return a call whose ban had ended, even if the pool was full.
A ban also dropped the copy that other keys had signed.

**Fix.** An id without its bytes is `unknown`. A call that found no room is tried after each block. The second copy stays with the first.

**Cost.** One more pass over the pool for each block, while such a call waits.

**Tests.** `invalid_calls_keep_at_most_a_quarter_of_the_pools_bytes`, `calls_whose_ban_ends_at_a_full_pool_return_when_it_has_room`, `spare_copy_outlasts_a_ban`.
