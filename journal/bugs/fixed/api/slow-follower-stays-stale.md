# A follower that kept up at a lag of one to three blocks stayed unready after one pause

**Found by** a tester of recovery, on a deep follower with syncs of 440 ms.

**Cause.** Lagging began at four blocks and ended only at none. A node whose replay and sync together exceed a
slot never has the newest block.

**Fix.** Lagging also ends once the lag has stayed below four while the chain grew by six blocks. The same
applies at the start.

**Cost.** None.

**Test.** `lag_ends_at_the_newest_block_or_once_it_has_stayed_small`.
