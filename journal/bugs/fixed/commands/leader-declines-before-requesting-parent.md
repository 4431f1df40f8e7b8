# A leader whose parent block was withheld declined its turn before it had asked for that block

`byzantine_producers_take_no_turn_from_an_honest_one` failed when a change to the voters' reports shifted the simulation's random choices. The producer after two Byzantine
ones made 4 blocks where 5 are required.

**Cause.** A turn waits 100 ms for its parent. The first request for a missing block is due after 150 ms, and goes to the block's leader.

**Fix.** If a view has been skipped since the parent, the leader asks three peers at once. Over 24 runs, declined turns fell from 15 to 10, and in the failing one from 5 to 1.
A leader that directly follows the parent still declines by design, since that stream may be arriving and a decline costs less than a slot.

**Cost.** Up to three copies of the block in that case.

**Tests.** That simulation, unchanged, and `only_the_first_request_is_expedited`.
