# When a node is stale, and what it then answers

The flags and the monotonic clock were [replaced](node-health.md) in 0.5.0.

## The problem

A follower that was partitioned for 70 s answered `/health/ready` with 200 at 140 blocks behind (fault C1). Readiness was
set once, and lag was measured against peers, of which a partitioned node has none. The node refused a funded account and a valid
session key from that old state. A lagging node answered `wait=final` with 503 after it had admitted the bytes, and clients
took the 503 as safe to repeat (C2).

## Measuring age without the wall clock

| Option | Fails when |
|---|---|
| Wall clock minus the block's time | A clock that is ahead makes a healthy node stale; one that is behind hides a partition |
| Monotonic time since the last block arrived | Old blocks arrive: after SIGSTOP, after a partition, or over a link at half speed. The node is "fresh" during its whole catch-up |
| Compare with peers | There are no peers, or the whole chain has halted |
| **A due time for each block** | Kept |

Each block is due 500 ms per slot after the previous one was due, or when it arrives if that is earlier. The age is the monotonic
time since the head was due. This is a minimum filter on the offset between the node's monotonic clock and the chain's slots, as in NTP.
Two things break a pure minimum. A monotonic clock that runs fast accumulates age, so the prediction is stretched by 0.1%. If all
producers' clocks are stepped back, the offset rises for good, so a delay that stays within 1 s for 30 s while no peer is ahead is taken as
the new zero. The known gap follows from that: a node whose only link delays everything by a constant of more than 5 s stops being stale after 30 s.

The limit is 5 s, which is above the worst p99 that was measured with six slow producers (3 s).

**A wrong guess.** The first version (36e53bb) also made a node stale when a peer was four blocks ahead. Reading the load generator
showed why that is the old overload loop again: it leaves a node that is not ready and resends everything that it waits for, to
followers that are in the same burst. A lag now only stops refusals from state.

## What a stale node answers

Failing every read would blind the explorer exactly when the chain halts, so reads are answered and marked. Headers carry the mark,
because they fit errors, binary bodies and streams alike. The two requirements of a request are headers too: b1a3053 refuses
unknown query parameters, so parameters would have broken new clients during a rolling restart.

For submissions the rule is one sentence: an error means that nothing was admitted. All three errors that could follow admission went
away: a lagging node keeps waiting until `timeout_ms`, a shed history lookup leaves the status `unknown`, and an unreadable ABI gives
the receipt in hex.
