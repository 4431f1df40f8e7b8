# With a region lost, slow voters refuse a load that they could replay

Status: open. No fix was attempted.

**Found by** a model that ran 21 producers in four regions at 40,000 calls a second, one run. With one region cut off and a few busy hosts, 8.7% of the calls were refused and p99 was 6 to 10 s, while the median producer
was 60% idle. The region's return cost another 20 s. A follower that takes over another region's players also refuses calls although the chain has room.

**Cause, as far as it is known.** The quorum then includes the slowest voters. A leader starts only at its block time, so building and replaying take turns. A node's admission judges by its own recent inclusions, not by the chain's spare capacity.

**Test.** `bare_quorum_carries_a_load_that_its_slowest_voters_can_replay`, in simulated time: p99 is about 2.8 s against 0.9 s with all regions. It covers neither the return nor the follower.
