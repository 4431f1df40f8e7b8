# Bursts across regions

## Problem

Machines that sustain 20,000 transactions a second on a LAN finalized about 15,600 over three regions with round trips of 80, 120 and 160 ms.
All runs here use 21 producers and 8 followers on separate 2-core virtual machines, packets of 1,500 bytes and 0.1% loss.

## Where the time goes

From the debug logs of all producers, over 43 full blocks of 7,876 transactions on average, where 10,000 are needed:

| Measurement | Result |
|---|---|
| From the parent's seal until the next leader may publish | 164 ms on average, in which the voters have nothing to replay |
| Limit of the block | `replay` 40 times, `execution` 3 times |
| From the seal until the notarization | Usually a round trip and 10 to 30 ms, although the leader had waited to keep the predicted lag under 50 ms |
| The leader's execution | 272 ms a block, or 35 µs a transaction. Single steps range from under 15 µs to over 100 |
| Idle processor time on three producers | 41 to 52% |
| UDP drops on those producers; messages resent over TCP; repair requests | 0 in 12 s; 3 to 8 and 0 to 3 in the whole run |

So the transport is not the limit. The voters must do a slot's work in two thirds of a slot, and the leader also waited for replay that the block did not
wait for. It held a voter in its own region to the same lag as one 160 ms away. The likely second cause, which was not isolated, is that the distant voters' reports
cover only the start of the stream, when they receive the whole draft at once.

## Options

Each run offers 280,000 transactions in 14 s, with a lifetime of 6 s and resends after 3 s. Expired transactions measure the deficit. The machines' speed drifts by
as much as most of these effects, so single runs rank nothing.

| Option | Expired, in single runs | Transactions per block, first run |
|---|---|---|
| Unchanged | 30,514 | About 7,700 |
| A near voter may lag by the difference in round trips | 18,629 | 8,094 |
| All voters may lag 100 ms more | 17,585 | 8,464 |
| The difference, and 60 ms more at the seal | 9,876; 28,643 | 8,909 |
| Work is the leader's CPU time instead of its elapsed time; the same with the previous row | 38,030; 23,420 | |
| The draft is streamed at once; the same with the executing thread at nice -10 | 2,966; 990 | 9,758 |

Then in three alternating rounds:

| Option | Expired |
|---|---|
| Unchanged | 17,129; 32,061; 21,345 |
| **The difference in round trips, and half the quorum's round trip more** | **13,640; 15,546; 15,636** |
| Unchanged, with the executing thread at nice -10 | 13,965; 24,637; 17,017 |

The second was kept. It adds about a millisecond on a LAN, and a slow quorum across regions finishes up to half a round trip later. No run missed a slot.
The priority needs a privilege. Streaming the draft was only measured, because it shows draws before the parent is notarized (`capacity-estimate.md`).

## What remains

| Case | Before | After |
|---|---|---|
| 20,000 a second for 30 s with a lifetime of 15 s, one run each, half an hour apart: final a second; expired | 15,400; 58,633 | 18,900; 7,461 |
| Its p99 by region | Expired in all | 7.7 s, expired, 8.2 s |
| 4,000 a second, p99 by region in ms, two runs | 809 / 849 / 847; 808 / 850 / 850 | 809 / 852 / 854; 809 / 851 / 848 |

Even with the draft streamed, the leader's own execution limited 18 of 23 blocks, and p99 stayed above 2.6 s. A p99 of 1.5 s needs capacity to spare, because the fair
order leaves any backlog to the busiest senders. Two ideas are untried:

- Send a draft's transactions without their receipts, which shows no draw. Relaying, decoding and signature checks would move into the voters' idle time.
- Shorten the leader's steps. They take about twice the CPU time that the same thread needs for replay, probably because it shares two cores with verification and sending.
