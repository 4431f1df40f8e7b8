# Sharing a block by cost

> Sharing a block by cost. Its cost classes, misfits and pacing are **superseded** by [real-time-account](real-time-account.md).

## Problem

Selection was fair by count: four transactions per sender per pass. Forty battles of 5,000 rounds a second, from random
accounts, took everyone's p99 to 9.5 s, and 580 KB transactions to 5.2 s. A transaction's cost is unknown before it runs.
`max_cpu_us` is only a bound, and a careless client sets the highest one for everything.

## Three schedulers

| Scheduler | Commit | Mechanism |
|---|---|---|
| By count | `b1a3053` | Round robin over senders |
| One fair queue | `686efe5` | Weighted fair queueing by the mean cost of similar calls, corrected after each run |
| Lanes (chosen) | `8f9f686` | The same queue in three lanes. A trial run finds heavy calls, and their lane is capped at 200 ms a block |

`bench --workload greedy --rate 4086 --duration 15 --lifetime 15` through a follower, on a devnet of four producers on one idle
8-core machine with default settings. The three alternated. Plain `arcade` had a p99 of 518 ms there (one run).

| Scheduler | Light p50; p99, ms | Heavy-tailed p99, ms | Abusive final, of 713 |
|---|---|---|---|
| By count | Only 39% were final in time | 68% were final in time | 125, 125, 126 |
| One fair queue | 381, 350, 347; 673, 628, 650 | 687, 620, 668 | 713, 713, 713 |
| Lanes | 287, 284, 288; 529, 526, 530 | 1,561, 1,438, 1,371; 1 to 3 of 590 expired | 319, 310, 305 |

The first row also has the old budget of 6,000 a second, so it does not isolate the scheduler. A 21-producer run of the lanes with that
budget had a light p99 of 578 ms against a control of 585.

This is a real trade-off. One queue gives the heavy senders every idle microsecond, and parallel execution, but light players pay
with 1.21 to 1.30 times the control, on eight cores and against only eight abusers. Nothing bounds that: a 200 ms call can start just before the
seal. The lanes cost light players 2% and leave over half of the abusive demand unserved. We kept the lanes because the protection is the
requirement. The next gain is to run the heavy lane in parallel on large machines.

## What we tried on the way

- **Leaders telling forwarders which lane a call belongs in.** It saved repeated trials, but one Byzantine leader could have demoted
  every transaction that it was offered to a lane that drains at 16 per block. We removed it before it ran. Only omissions are
  reported, and they count once more leaders than the fault bound agree.
- **A high estimate for unknown calls.** A busy light sender then lost to a backlog in the first block, and a rare action could
  have stayed unknown for ever under overload. Unknown calls now count as typical. A backlog of new, mid-sized calls can still
  delay a busy sender for the one or two blocks until their receipts are final.
- **Resuming an interrupted batch.** The rest of a batch of 1,024 trials ran before anything else, and skipped the bound on wasted trials.
  Unreached calls now return to the queue.
- **Ties by arrival.** A leader's own mempool arrives first, so its clients won every tie. The simulation showed it: competing
  blocks no longer shared transactions. Producers now take turns among equal candidates.
- **Estimates on the leader's thread.** With a large backlog, a third of that thread's time went to selection, mostly in cache misses. Entries now
  carry their sender, size and estimate. The gain was not measured alone.

The priority by age after an outage (`backlog-order.md`) is deleted. It existed because a fixed budget drained a backlog slowly.

## A parent admitted one frame at a time

A follower sends a batch every 3 ms, and admission pauses up to 10 ms between batches when it is busy. A parent that waited for each
answer could therefore take about 100 frames a second from a child that sent 300, as soon as a sibling kept admission busy. Up to 512 KiB per
child are now admitted concurrently. This cause comes from reading the code; the change was not measured alone.

## Left

Cold disk reads cost a leader time but no fuel, and a run of one or two reads stays within the trial limit. Many senders of such
calls therefore stay in the light lane and saturate the disk. The next step is to treat a class whose runs mostly wait as heavy, without
demoting all traffic on a node whose cache is cold.
