# A chain near its capacity stays late once it has become late

Status: open. No fix was attempted.

**Found by** a model that ran 21 producers in four regions at 80,000 calls a second. On hosts of which four lost 22 to 29% of their time, the chain became 450 ms late in its first second and stayed so for 95 s.
Nothing was refused, and p99 was 1.6 to 2.3 s instead of 0.9 s.

**Cause.** A late leader's draft holds nearly the whole block, and may leave only once its view is granted. Sending and replaying then follow the build instead of overlapping it, so a view takes about a slot and gains nothing.
Streaming a draft [would reveal its draws](../../decisions/node/capacity-estimate.md#not-built-streaming-a-draft). The simulation gives the same figures without [the slack for late blocks](../../decisions/node/bare-quorum.md). 0.5.0 was not simulated.

**Test.** `known_issue_loaded_chain_is_on_time_again_ten_seconds_after_a_short_pause`: p99 is 2,449 ms against 1,129 without the pause, at a load of 72%. At 64% the chain recovers within 6 s.
