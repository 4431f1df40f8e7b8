# A sudden burst that needs longer than its lifetime is accepted, and its end expires

Status: open. It remains from the [overload bug](../fixed/scheduling/accepted-calls-expire-in-overload.md).

**Cause.** A node refuses only once [five blocks are pending](../../decisions/scheduling/backlog-in-blocks.md) and blocks have taken overdue calls, 2 to 3 s after a burst begins. Until then it knows
neither what the calls cost nor how much room blocks have, so it accepts whatever fits in the pool. An expired call is not charged.

Calls that bill 1 ms or more start no window for the whole pool, or a group could close the door with them. Their senders' windows do not fall below two,
so the wait still grows with the number of such senders.

Before protocol 6, leaders do not know the age of other producers' calls. Those of the busiest producer then waited for up to 8.6 s at the start of an overload.

**Why it stays.** Two runs can be the same up to an admission, and differ afterwards: in one the chain takes the burst in a second, and in the
other it does not. A limit before any evidence would refuse batches that an idle chain finalizes at once.

**Attempt.** [A horizon](../../decisions/scheduling/admission-horizon.md) limited a burst by the block's budget and each action's cost, and passed the test. It was not kept for other reasons.

**Tests.** `known_issue_pool_accepts_no_more_than_blocks_can_hold_before_the_expiry` and `known_issue_wait_for_dear_calls_does_not_grow_with_their_senders`.
