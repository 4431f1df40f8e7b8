# Forwarding by the clock, without credit

## Problem

Reading the forwarder showed two ways in which it failed exactly when it was needed.

- A producer aimed at the leader after the last block that it had *replayed*. One whose replay lagged sent to views that had ended, so its players
  waited for its own turn. A separate look-ahead existed only for a producer with skipped turns and a round trip of over 350 ms.
- A leader got 512 backlog transactions plus what the *last* block had taken from that producer. After a missed slot that was zero, and each
  doubling then cost a round trip of up to 220 ms.

## Options

| Option | Result |
|---|---|
| Push everything to every leader | [Measured earlier](forwarding.md): half of the goodput at twice the capacity |
| Keep credit, with a larger first grant | Not built. It leaves the lagging producer, and the state on both sides |
| Send only to the leader that the clock predicts | Not built. A late seal would cost its transactions a whole slot |
| Send to the open leader and the predicted one; limit only the backlog, at the sender | Chosen |

The copy to the open leader costs nothing new: the old forwarder also sent until it had replayed the block, and then again to the next leader.
The backlog's limit is 512 plus twice the peak of the last eight blocks, or four times the last offer if a block took all of it. Consecutive leaders get
consecutive parts. A leader still sends one `Credit` message per round on protocol 4 or earlier, for producers of 0.4.0, and marks nothing as overdue there.

## Measurements

Simulated, so each is one deterministic run. The first three have 13 producers in four regions at 6,000 a second (`measure_backlog`), and compare the
forwarders alone, before the block-size controller changed.

| Case | Before | After |
|---|---|---|
| No fault, p99 ms | 742 | 742 |
| One region lost, p99 ms | 1,232 | 1,145 |
| The same, the worse of its last two windows of 2 s | 1,291 | 864 |
| Half of the producers paused for 3 s, p99 ms | 4,340 | **5,151** |
| One of four producers delayed by 2 s, p99 ms | Up to 8,000 by its test | 2,858 |
| The same with 1.5 s, at 4,000 a second | Up to 8,000 by its test | 2,496 |

A producer whose replay falls further behind with each block has a p99 of at most 700 ms in its test, and of 8,994 ms if the forwarder aims by the replayed head again.

The pause got worse. In that run one more leader lost its turn, and the pacing of that time kept the next blocks small. With the new
controller and scheduler the same case had a p99 of 6,056 ms and one more missed slot, so pacing was not the only cause. We suspect the order: what a block leaves of the
oldest part returns after the next leader has got the second part, and joins its sender's queue behind newer transactions. That was not traced.

On 33 machines at 40,000 a second, the two producers whose logs we read aimed at the open view in every round that we checked. Waves of small and large blocks after a region's loss looked like
a wrong target, but came from one follower whose host took 28 to 46% of its time.

## What failed

- **The bound on the look-ahead used the one-way delay.** The corrected clock of a producer with an outbound delay of 2 s is 1 s ahead, so it saw
  a symmetric link, and the bound stopped it one turn short: p99 10,483 ms. The bound now uses the whole round trip.
- **The busiest sender has no limit of its own in forwarding.** It had the worst p99 because the least-used sender goes first, so every leftover of a
  block is its. Overdue transactions now get [a share by age](admission-windows.md).

## Not done

A transaction still passes two admissions. The second one's signature check is reused when its block is replayed, and its state check keeps a faulty follower's
transactions from the leaders. A dead leader's transactions move on only when its view is nullified, not when this node gives it up.

The directory grew from 1,077 to about 1,350 lines without tests, and from 13 to 17 constants.
