# An owner cannot remove a session key, or redeem a recovery link

**Found by** a model that tested accounts and rights.

**Symptom.** A session key that overflowed in four actions got every call of its account refused as `sender_throttled`, 60 of 60 attempts,
including `remove_key`. A sponsored player without an allowance lost every key to `account recover --link`, and could not pay for the redemption.

**Cause.** Three limits apply to a whole account, and one game's key can exhaust each: the throttle, the sender's window in the mempool, and the allowance.

**Fix.**

- The throttle spreads to other actions only for the key that signed the rejected ones, and never to `remove_key` or `set_keys`. After 16 rejected actions
  it covers the sender, so that new session keys buy no further free runs.
- In version 6 a [revocation](../../../../docs/reference/billing.md#revocations) needs no allowance, and skips the mempool's windows.
- On version 5 the command refuses a link whose redemption exceeds the allowance.

An exemption for every `remove_key` would give an empty account unlimited free failures. Turning such a failure into a rejection afterwards would need a receipt that hides
why its run ended. So the rule decides before the run that the change succeeds, and `max_cpu_us` cannot end it.

**Cost.** An account can pass its allowance by one small bill for each key that it has. A sender with four keys gets up to 16 instead of 4 actions rejected before all are throttled.

**Tests.** `revocation_needs_no_allowance_and_works_once`, `rejections_of_one_key_throttle_neither_other_keys_nor_a_removal`,
`backlog_of_a_sender_does_not_hold_back_the_removal_of_its_key` and `link_that_cannot_be_redeemed_replaces_no_key` each failed without the fix.
`change_that_would_fail_or_adds_a_key_needs_an_allowance` bounds the exemption.

**Two follow-ups.** The TypeScript client refused a revocation by itself, so it now asks a node; its test failed first. A model that tested the fix found that the
command's check failed for a banned account, so it simulates the operator's own change instead. The test has that case, which was not seen failing.
