# With a region lost, slow voters refused a load that they could replay

**Found by** a model that ran 21 producers in four regions at 40,000 calls a second. With one region cut off and a few busy hosts, 8.7% of the calls were refused and p99 was 6 to 10 s, while the median producer was 60% idle.

**Causes.** The quorum then includes its slowest voters, and they were often idle:

- A block held less replay than the time until the next stream reached them, and one stall in a report or a store cut it shorter still.
- The leader after a skipped view had no draft, and a slow leader kept its turn.
- A voter that lagged replayed chunk by chunk. Beyond 0.6 s it fetched blocks that waited in its own queue, and replayed them twice.

**Fix.** [The decision](../../../decisions/node/bare-quorum.md) has each change with its numbers. Slow leaders now [decline](../../../decisions/consensus/busy-hosts.md).

**Tests.** `bare_quorum_carries_a_load_that_its_slowest_voters_can_replay` failed at 2,993 ms with the larger blocks alone. `slow_hosts_carry_the_load_through_the_loss_and_the_return_of_a_region` failed at 10 s without the
fix for fetches. `short_turn_gets_three_round_trips_for_the_replay_and_none_for_the_links` and `stall_at_the_start_of_a_stream_does_not_outweigh_a_distant_voters_earlier_streams` failed without the slack.
The unit tests of the draft, the storage budget and the choice of voters were not run without their fixes.

**Cost.** Under a backlog, a distant quorum's block becomes final up to 0.6 s later. If that quorum suddenly slows down, the next two blocks are too large: at a sixth of its speed, finality paused for 2.1 s in a simulation.
A draft is discarded if an absent leader returns just before its turn, which cancels its draws whatever their outcome.

[Skipped turns](../../open/skips-idle-a-bare-quorum.md) still cost that voter about a tenth of its time.
