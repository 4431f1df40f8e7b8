# Nodes refused calls although the chain had room

**Found by** models that loaded 21 producers in four regions. When one region took another's players, its followers refused 28,232 calls. At 80,000 a second, 2,244 were refused in the first seconds of the load.

**Cause.** A node compared its arrivals with what blocks usually took *from it*. A load that began or moved there therefore looked like a flood, and three small blocks then started the windows.

**Fix.** The pool's capacity is its current share of the chain's usual block, and what missed slots and small blocks have lost is [subtracted from the backlog](../../../decisions/scheduling/backlog-in-blocks.md).
The first version still refused after a block that became final 2.6 s late, because that block's slot showed no pause. Sudden growth now counts one block later.
A reviewing model then found that it refused a sixth of a light load on links of 450 ms. One nearly empty block made the busiest senders look starved, and their windows then sustained themselves.
A block that passes nobody over while many senders wait now ends those windows (`calls_in_transit_start_no_window`). With fewer than 16 such senders it does not.

**Cost.** A real overload is refused about a second later, and a sender whose calls no block takes after six blocks instead of three.

**Tests.** `slow_seconds_and_a_lost_region_refuse_nothing` in the simulation, and four `…_is_no_overload` tests of the model. The first and `block_that_becomes_final_late_is_no_overload` were seen to fail on the first version. None was run on the old rule.
