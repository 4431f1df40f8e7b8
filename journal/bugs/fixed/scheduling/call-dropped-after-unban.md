# A call that a ban had removed stayed pending after the ban, and expired

**Found by** a tester of the fixes for draws and rights.

**Symptom.** A partitioned producer accepted a transfer, whose sender was then banned and unbanned. The node
answered `pending` for 24 s on an idle chain, until the transfer expired. Release 0.3.0 executed it.

**Cause.** The fix that removes invalid calls from the pool kept only their ids.

**Fix.** The node keeps their bytes too, outside the pool and without a pending bill, and checks them again when
their account or the epoch changes.

**Cost.** Up to a quarter of `max_bytes`. Beyond that, a call runs only if
it is resent.

**Test.** `calls_return_to_the_pool_when_a_ban_ends_unless_their_key_is_revoked`,
`invalid_calls_keep_at_most_a_quarter_of_the_pools_bytes`.
