# A stale response has a refusal from the state

**Found by** a model that checked recorded client traffic against the promises. 88 of 46,363 stale responses had such a refusal.

**Cause.** The header was sampled after the wait, and the refusal before it. A gateway's refusal is also that of its follower, which can be fresh.

**Fix.** One sample decides both. If it is stale, such refusals become `not_ready`.

**Cost.** The client repeats those submissions.

**Test.** `response_that_becomes_stale_while_it_waits_has_no_refusal_from_the_state`, seen failing without the fix.
