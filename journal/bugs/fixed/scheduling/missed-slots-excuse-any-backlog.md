# A chain that kept missing slots refused no overload

**Found by** a model that reviewed the [new admission control](../../../decisions/scheduling/backlog-in-blocks.md). With syncs of 400 ms on all producers and 1,500 calls a second for a capacity of 1,000, up to 32,639 of 75,000 accepted calls expired. 0.5.0 was no better.
In four regions, an overload of 20% with 42 missed slots made calls wait for up to 20 s.

**Cause.** Each missed slot counted as a block that the chain would make up. At a lasting slow pace that excused 32 blocks for each slot that a block missed.

**Fix.** The usual interval between blocks, without the three longest of 16, is no deficit. The limit is five slots, but at least three blocks.

**Cost.** On such a chain a wait is bounded in blocks, so it can exceed 5 s: the test allows 10.5 s at three slots a block.

**Test.** `chain_that_keeps_missing_slots_refuses_only_an_overload`, which failed without the fix.
