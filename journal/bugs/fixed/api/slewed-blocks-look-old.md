# New blocks were reported as seconds old while block time was ahead of the clocks

**Found by** a tester of clocks. Ages reached 4.8 s, of the 5 s after which a node is stale.

**Cause.** Block time [runs slow](../consensus/undone-clock-step-halts-chain.md) then, and loses more with each late
finalization. The API discounted such a delay only after 30 to 60 s, and only above 1 s.

**Attempt.** Running 2% slow instead of 5% lowered the highest age on an undisturbed chain from 3.5 to 2.0 s. The loss
at a late block has to stay, because it [keeps the producers together](../consensus/clock-bounds-never-converge.md).

**Fix.** Every 3 s, the API discounts the delay that lasted and that neither round trips nor lag explain, unless it grew
by over 500 ms. That is the rate which the 30 s rule already accepted. Consensus is unchanged. These are ages in ms at a
producer and a follower, with four real producers and block time 97 s ahead, from one run of 70 s for each cell:

| | Before | After |
|---|---|---|
| A new block's median age | 1,146 and 1,379 | 119 and 118 |
| The highest age | 2,599 | 701 |
| The highest age with a pause of 0.8 s every 6 s | 3,338 | 1,759 |

**Cost.** A parent that answers pings promptly and slowly falls behind is taken for slow clocks after 3 s instead of
30 s, until a probe finds a higher peer. An age still includes what block time has lost in the last 3 to 6 s.

**Elsewhere.** [The archive](../recovery/live-branch-needs-clock.md) and [the Rust client](../clients/rust-client-time-drifts.md) also
took the clock for block time. By reading, three uses remain while block time is ahead: `finality_latency_seconds` is 0,
a follower times its forwarding by the wrong part of the slot, and a restarted producer counts the calls that it replays
as [compiled by every voter](../draws/leader-only-caches.md). The first and the last were [fixed later](clock-taken-for-block-time.md).

**Test.** `new_blocks_are_not_old_while_block_time_returns_to_the_clocks`. It replaces an expected failure that
required the producers' bound never to go back.
