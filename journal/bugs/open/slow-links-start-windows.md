# A sender whose calls take 3 s can be refused although the chain has room

Status: open in the model. It remains from [refusals while the chain has room](../fixed/scheduling/refusals-while-the-chain-has-room.md), and 0.5.0 did not have it.

**Found by** a model that sent 300 calls a second through a follower, with `devnet delay --ms 450` on four producers. [That case is fixed](../fixed/scheduling/follower-takes-transit-for-a-backlog.md), since the follower now knows the delay.

**What remains.** A node that does not know why its calls take so long counts a sender as starved by one block: its calls are over 2.5 s old, and that block took few of them. The window ends at the next block that
passes nobody over, but only if 16 senders wait. A follower of a producer of 0.5.0 is such a node, while the round trip to a quorum is between 0.5 and 1 s.

**Test.** `known_issue_calls_of_one_sender_in_transit_start_no_window`.
