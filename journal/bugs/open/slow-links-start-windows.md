# On slow links a busy sender can be refused although the chain has room

Status: open. It remains from [refusals while the chain has room](../fixed/scheduling/refusals-while-the-chain-has-room.md), and 0.5.0 did not have it.

**Found by** a model that sent 300 calls a second through a follower, with `devnet delay --ms 450` on four producers. After the fix, 7 of 13,500 calls got `pending_limit` in one run, against 94 to 5,113 before.

**Cause** (inferred). A sender counts as starved by one block: its calls are over 2.5 s old, and that block took few of them. On such links some blocks are nearly empty. The window ends at the next block that
passes nobody over, but only if 16 senders wait. A follower would need the real transit time, which its path delay lacks.

**Test.** `known_issue_calls_of_one_sender_in_transit_start_no_window`.
