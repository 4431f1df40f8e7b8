# Busy hosts raise the p99, because their leaders seal late

**Found by** a model that ran 21 producers in four regions at 40,000 calls a second. Hosts withheld 25 to 60% of four producers' time, and p99 was 1.3 to 2.4 s instead of 0.9 s. In the slowest 1% of the blocks, the leader sealed 560 ms late.

**Cause.** A producer was skipped only after a turn that was over 300 ms late, or that left a backlog while it replayed at under half of the quorum's speed. Most turns of a busy host are neither, yet delay or leave out 10 to 30% of a block.
One good turn also ended its backoff. Followers stayed below such producers, and chunks still travelled through them.

**Fix.** Producers compare the time that their hosts leave them, and a busy one declines before its turn ([the decision](../../../decisions/consensus/busy-hosts.md)). That replaces the rule for small blocks.

**Cost.** One message of 14 bytes to each peer twice a second, and a round of votes for each declined turn until the producer has a substitute. Beside 0.5.0, nothing is declined until over `2f` producers report.

**Tests.** `two_busy_hosts_of_seven_keep_the_99th_percentile_of_four_regions_within_850_ms` was an expected failure, and passes with the same limits.
`stalled_and_slow_producers_give_up_their_turns_and_get_them_back` and the unit tests in `turns` cover the rule.
