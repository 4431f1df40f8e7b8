# One controller for the size of a block

Supersedes the limits on links in [the capacity estimate](capacity-estimate.md), the [pacing after a stall](../../bugs/fixed/scheduling/thin-link-backlog-persists.md) and the
[back-off for large transactions](../../bugs/fixed/scheduling/large-transactions-stall-thin-links.md).

## Problem

On 21 machines in four regions at 40,000 transactions a second, [one missed slot started a queue that never drained](../../measurements/where-the-time-goes.md). Three mechanisms
read a lost view or a stall as a thin link, and cut blocks to as little as 16 KiB just when a backlog needed large ones. They dated from when a late block lost its view. Now that
[it keeps it](../consensus/view-deadline.md), a block that is too large costs some latency, and one that is too small costs the throughput that would end the backlog.

The replay side had a gap too. Before the first report it assumed that a voter replays as fast as the leader executes, which ignores signatures, and across regions that report arrives after half of the turn.

## The limit

A leader publishes its block only after the parent's notarization, so each voter is idle for about one round trip between two blocks. With a replay time `r` for each transaction,
blocks of `n` give `n / (n·r + round trip + 30 ms)`. Those machines had `r` of about 10 µs at the quorum's slowest voter.

| Round trip to the quorum | A block in every slot | Building for two round trips |
|---|---|---|
| 160 ms, four regions | 62,000 a second | 70,000 |
| 220 ms, east lost | 50,000 | 71,000 |

A backlog drains at the excess over the load, so with a region lost the second column is three times as fast at 40,000 a second.

## Options for the rate of the links

| Option | Result |
|---|---|
| Each leader remembers its own last turn | Rejected. That is 10 s old, each of 21 leaders must learn by overshooting, and one stall spoils the next turn |
| Each leader hands its estimate to the next | Rejected on paper. It needs a rule against faulty leaders, and arrives a round trip too late |
| Send times in the chunks | Exact, but not for peers of 0.4.0 |
| **Each voter reports the highest rate at which recent streams reached it** | Chosen. It is fresh in every slot, and cannot exceed what was delivered by much |

A peak is only a lower bound, so reports on the current stream give an interval: the rate that a first-in, first-out link needs to explain an arrival, and the one that explains it with 50 ms and a quarter of a
round trip to spare. The estimate is the peak, clamped to that interval. The formula holds however little the leader had to send, and nothing of it outlives the turn.

For replay, the voter reports its busy time per billed microsecond, from arrival through signatures to the end of replay. It takes the median stream by work, because a mean kept one pause for
three or four blocks. That counts as up to 50 ms of the current stream's own reports.

## What failed

- **Starting from 1 MB/s while nothing is proven.** In the model of `capacity/tests.rs`, the first turn at a round trip of 220 ms executed for 125 ms of 450. Starting from the minimum hardware's 4 MB/s gives 341 ms.
  On 8 Mbit/s that first block then lags by 502 ms, and later ones by 48, because a stream that overruns its slot withdraws the assumption. It returns after eight streams.
- **Padded calls of 7,000 bytes as a scale model.** The scheduler's price for bytes capped each block at 442 calls, which looked like the bug.
- **No bound at all on one transaction.** The room that a large one leaves for light ones admitted a second large one. It must now fit before the seal, unless the links are idle.
- **Wrong guess: the first version would drain a backlog across regions.** On the 21 machines with east lost, it drained only 10,000 a second. A late leader's draft stopped after 50 ms, since its slot
  had ended, and its turn after 220 ms. The draft now runs until the grant, and the turn for two round trips. A view may be that much longer before its leader counts as slow.

## Results

`measure_backlog --producer-count 21 --pause-ms 3000`, at the commit and its parent, one seed. Its calls are incompressible and its chunks too small for fragments, so this is the controller alone.

| Links | Version | First blocks after the pause, in calls (the load is 800) | Median latency is normal again |
|---|---|---|---|
| Unlimited | Before | 1,436, 1,477, 2,167, 1,716 | After 3 s; p99 after 5 s |
| Unlimited | After | 1,435, 2,377, 1,764, 1,438 | After 3 s; p99 too |
| 60 Mbit/s, standing for 600 | Before | 133, 272, 286, 306 | Not within 13 s, when it was 3.4 s |
| 60 Mbit/s | After | 1,183, 1,763, 1,493, 1,439 | After 9 s |

Each change for late leaders, in `backlog_of_a_pause_drains_while_a_region_is_lost`: 13 producers, a scaled 40,000 a second at 10 µs, and a pause of 3 s. One seed.

| Late leaders | p99 of the calls sent as the pause ends | Below 1.5 s again after |
|---|---|---|
| As before | 5,860 ms | 5 s |
| The draft runs until the grant | 5,133 | 5 s |
| The turn also lasts two round trips | 3,847 | 3 s |

On the 21 machines, the first version and the other changes of that build held 40,000 a second with a p99 of 0.9 to 1.6 s by region and no missed slot, in one run. That does not separate their gains.
A devnet of four producers of 0.4.0 and three of this version, on protocol 4 and 60 ms apart, finalized all of 20,000 calls with equal state roots.

Without tests and the unchanged storage budget, `capacity/` had 883 lines and 14 constants, and has 771 and 6. The scheduler, the mempool and the ledger lost their limits for single transactions.

## Limits

- A faulty producer that the quorum needs can report any speed, and so shrink blocks to a few transactions. It could also withhold its vote.
- Faulty leaders that overbill a large block make the next leaders overestimate the replay speed until their own reports arrive.
- A leader with a thin uplink learns it anew in each turn.
- The idle round trip remains. Only publishing a draft would remove it, which [reveals its draws](capacity-estimate.md#not-built-streaming-a-draft).
