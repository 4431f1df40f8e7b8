# Simulated time within a run

## Problem

Release 0.4.0 had several ways to cancel a losing draw, and the simulation had found none. A run took no simulated time until its poll
had ended, so no watchdog, timeout or CPU limit could act during one. A TCP message arrived at once, behind all earlier ones of its machine.

## Options

| Option | Result |
|---|---|
| Advance the work clock, and charge the time after the poll | Not built. It shows a watchdog's stop, but the task's messages leave before the time has passed, and no nullification can reach a run |
| Suspend the poll in a coroutine | Not built. Wasmtime and the disk policy keep state for each thread, which interleaved runs of different nodes would mix |
| A thread for the executing task, in lockstep with the simulation | Chosen. A killed process unwinds from the middle of its run. Only scenarios with slow code or reads use it |

Three events of the engine drive it: a checkpoint interval, a cold key and a first draw. A seed still reproduces a run with crashes and slow flips.

The checker counts draws, not wins. One cancelled loss is enough to fail a test, where a count of wins would need hundreds of flips.

## Results

Cancelled losses / cancelled wins for 16 flips on four producers. The old rules are those of 0.4.0, at commit `3647c163`, with this simulation
copied in. The new ones are at `bd601bb6`.

| Work after a loss | Old rules | New rules |
|---|---|---|
| 400 reads of 0.2 ms | 0/0 | 0/0 |
| 300 reads of 4 ms on two producers | 0/0 | 0/0 |
| 56 reads, 40 of them 50 ms | 2/0, and no loss was final | 0/0 |
| 60 million fuel at 8 ns | 8/0, all as `time_exceeded` | 0/0 |
| 25 million fuel on 4% of a core | 1/0 | 0/0 |
| A later call of 60 million fuel on 4% of a core | 2/0 | 0/0 |
| 42 later calls of 1.9 KB at 3 Mbit/s | 11/0 | 0/0 |
| 240 KB of events at 1 Mbit/s, over TCP | 18/1 | 0/0 |
| The same in datagrams | 9/0 | 11/8 |
| 240 KB, with two producers at 3 Mbit/s | 4/0, all as `time_exceeded` | 4/0 |
| 100 later calls of 40 KB at 100 Mbit/s, in three regions | 0/0 | 3/0 |

The 11/8 and the two rows below it were measured just before the fix in `bd601bb6`'s parent. Under the new rules a slow contract is postponed before its draws,
so some of the 16 flips can expire.

The last two rows came from a search over 200 random combinations of 4 or 7 producers, dead producers, regions, packet loss, slow syncs and
uneven hardware, with 10 flips each:

| Work after a loss | Scenarios | Cancelled losses / wins | After both fixes, at `e03a01b8` |
|---|---|---|---|
| Slow code | 43 | 44/50 | 2/3 |
| Slow reads | 41 | 62/59 | 11/4 |
| CPU limits | 42 | 1/2 | 0/1 |
| Bytes at 100 Mbit/s | 37 | 4/0 | 0/0 |
| Bytes at 20 Mbit/s | 16 | 0/0 | 0/0 |
| Bytes at 10 Mbit/s | 10 | 11/15 | 1/4 |
| Bytes at 5 Mbit/s | 11 | 34/21 | 7/3 |

Equal counts come from views that were lost whatever the outcome. In the logs that we read, most were turns of a leader that was skipped for an
earlier slow block and built all the same, because the engine asks for a block before it reports the view. On links, voters took each other
for silent while the block filled their queues. Both are fixed, and the last two rows of the first table are now 0/0.

Above 10 Mbit/s, four scenarios still cancel draws, all with `f` producers dead. We read the log of the worst (10/4). The others disagreed about which leader to skip,
and with exactly a quorum left one vote to nullify loses the view. That vote precedes the draw, so it should favour no outcome, but the sample is too small to show it.
At 5 Mbit/s, 37 of 110 final flips were losses, so that speed is not shown to be fair.

## Wrong guesses

- The first search showed 5 cancelled losses of 5 without a lost view. The coin's loop costs 9 fuel and the test had reserved 7, so the action had
  outgrown its reservation. The table for the old rules was measured again afterwards.
- `known_issue_large_calls_cost_no_slot_at_20_mbit` passed once bytes arrived gradually. The old link had carried each message twice in a row, on the uplink and then the downlink.

## Forced paths

Two tests required a rare path in 30 of 60 and in 12 of 40 seeds. A draft is now discarded by pausing two producers just before a seal, and a turn is
declined by dropping one machine's messages from before a seal until just before the finalization. Both hold for every seed that they run.
