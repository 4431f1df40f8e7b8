# A sudden burst that needs longer than its lifetime is accepted, and its end expires

Status: open. It remains from the [overload bug](../fixed/scheduling/accepted-calls-expire-in-overload.md).

**Cause.** A node refuses only once at least three blocks have passed a transaction over, about 2 s after a burst begins. Until then it knows
neither what the calls cost nor how much room blocks have, so it accepts whatever fits in the pool. An expired call is not charged.

Calls that bill 1 ms or more start no window for the whole pool, or a group could close the door with them. Their senders' windows do not fall below two,
so the wait still grows with the number of such senders.

**Why it stays.** Two runs can be the same up to an admission, and differ afterwards: in one the chain takes the burst in a second, and in the
other it does not. A limit before any evidence would refuse batches that an idle chain finalizes at once.

**Attempt.** [A horizon](../../decisions/scheduling/admission-horizon.md) limited a burst by the block's budget and each action's cost, and passed the test. It was not kept for other reasons.

**Test.** `known_issue_pool_accepts_no_more_than_blocks_can_hold_before_the_expiry`.
