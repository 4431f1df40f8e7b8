# A gateway behind a slow link reports old blocks as fresh

**Found by** a model that checked recorded client traffic against the promises. With 8 s of delay to its followers, a gateway was ready and gave its blocks an age of 150 ms.

**Cause.** It gave the arrival estimator only its follower's delay, so the rest passed for a step of the producers' clocks.

**Fix.** It pings each follower on the connection of the blocks, and adds that round trip and its own queue.

**Cost.** Four pings a second for each follower.

**Test.** `blocks_behind_a_slow_link_stay_old`, seen failing without the fix.
