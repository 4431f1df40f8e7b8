# A node whose clock was ahead refused nothing in an overload

**Found by** a model that checked recorded client traffic against the promises. A follower's clock was 60 s ahead, and it got 10,000 calls a second for a chain of 4,200. It refused none, and 85,000 of 300,000 expired. With a right clock, none did.

**Cause.** An entry's `first_slot` came from the wall clock, and was compared with the final block's slot. A call was therefore late only after the clock's whole error.

**Fix.** The [admission control](../../../decisions/scheduling/backlog-in-blocks.md) reads no clock. The same run now refuses 167,046 calls, lets none expire, and its slowest call takes 4.6 s.

**Cost.** A follower's own lag now counts as waiting, so one that is about 3 s behind under load refuses calls.

**Test.** `calls_accepted_at_twice_the_capacity_are_final_within_5_s_whatever_the_clock_shows` in the simulation. It replaces an expected failure of the mempool's tests, which set the clock that no longer exists, and was not run on the old code.
