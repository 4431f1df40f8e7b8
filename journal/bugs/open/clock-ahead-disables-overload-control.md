# A node whose clock is ahead refuses nothing in an overload

Status: open. No fix was attempted.

**Found by** a model that checked recorded client traffic against the promises. A follower's clock was 60 s ahead, and it got 10,000 calls a second for a chain of 4,200. It refused none, and 85,000 of 300,000 expired. With a right clock, none did.

**Cause.** An entry's `first_slot` comes from the wall clock, and is compared with the final block's slot. A call is therefore late only after the clock's whole error. Its age should be counted in final blocks.

**Test.** `known_issue_no_accepted_call_expires_in_an_overload_while_the_clock_is_ahead`.
