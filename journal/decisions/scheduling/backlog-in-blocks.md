# Overload is a backlog that the chain's own blocks cannot explain

## Problem

[Lateness by load](lateness-by-load.md) refused calls while the chain had room, read the wall clock, and still let accepted calls wait for 11 s at twice the capacity.
The two goals conflict: for two seconds, a flood looks like a slow start or a late leader. Waiting longer before the first refusal leaves a longer backlog, which is final within 5 s only if it runs nearly in order.

## Decision

A pool is overloaded when *pending fuel ÷ its capacity − the deficit* exceeds five blocks. [The manual](../../../docs/internals/mempool.md#overload) defines the terms. The [windows](admission-windows.md) then work as before.
That replaced the arrival and service means, the allowance for pauses, the grace period, the count of spare blocks and the clock. It is not less code: the meter and the actions' mean fuel are new.
Leaders give cheap overdue calls two thirds of a block instead of one third, and on protocol 6 order those of all holders by age.

## What each step gained

The model has blocks of 2,000. Its longest wait at twice the capacity, in slots:

| Share of overdue calls | Limit of 4 blocks | 5 | 6 |
|---|---|---|---|
| A third | 10, and a slow start is refused | 12 | 13 |
| Two thirds | | At most 7 (chosen) | 8 |

The devnets had `--capacity 4000`, 100,000 accounts and one core a node, on a busy shared machine. `arcade` came over sockets at 60% of the capacity, and at 200% for 30 s. **Each figure is one run.**

| Two producers, through one follower | Slowest accepted call, s |
|---|---|
| Before | 5.6 |
| The rule, counting calls | 12.2 |
| [Short batches keep the overdue share](../../bugs/fixed/scheduling/cut-batches-lose-the-overdue-share.md) | 11.2 |
| Counting fuel, at the mean of the overdue calls in the last block | 5.8 |
| At each action's mean | 4.8 |

The model had equal calls, so it missed that the fair order leaves the battles behind: 8,000 calls were three blocks by count, and nine by the rate at which they ran.
In the last row, 4,222 calls a second were final, 3% of a probe from random accounts were refused, and the steady load was normal 4 s after the burst.

| Four producers and two followers, through all six | Slowest accepted call, s |
|---|---|
| Before | 11.3 |
| Holders take turns in the overdue share | 7.6 and 7.7 |
| They share it in proportion to their offers (dropped) | 9.1 |
| Turns, with the capacity from the chain's blocks instead of the pool's peak; a burst of 10 s | 8.6 |
| The same, by the age that holders report (protocol 6) | 4.9 |

A holder with a follower has twice the load. With turns, the others were served at once and refused nothing, so its backlog drained slowly.
The simulation showed the opposite of the last two rows: the capacity took its longest wait from 7.9 to 4.3 s, and the ages then raised it to 4.8. Its 256 senders each use every node.

| Two producers that share a core, through a follower over HTTP, at 24,000 a second for 20 s | Final a second | Slowest call, s |
|---|---|---|
| Without resends | 12,117 | 5.6 |
| `--resend-after 2`, which sent 1.7 million copies | 12,789 | Until its expiry, since refused calls are sent again |

Twelve simulated runs with a slow start, a lost region, a pause of 2.5 s and 3 s of a slow quorum refused nothing, with waits of up to 11.6 s.

## What failed

- A pool window of at least its median block did not help a follower that is itself too slow: 15,081 against 16,935 final calls a second. Its median falls too.
- A fixed allowance for calls in transit made light senders wait a block longer. The pool now counts those that arrived after the newest included one.
- The first version had [two](../../bugs/fixed/scheduling/missed-slots-excuse-any-backlog.md) [bugs](../../bugs/fixed/scheduling/refusals-while-the-chain-has-room.md) in its deficit.

## Costs

In the first seconds of an overload, light senders share a third of each block instead of two thirds. A lasting loss of capacity counts as small blocks for about 4 s.
Others' latency beside an abusive player was not measured again. [Some waits](../../bugs/open/sudden-burst-can-expire.md) remain unbounded, and [a node that is itself the limit](../../bugs/open/saturated-node-answers-late.md) answers late.
