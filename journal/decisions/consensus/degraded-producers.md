# Degraded producers

> Skipping slow, distant and frozen leaders. Its beacons are **superseded** by [view-deadline](view-deadline.md). Its median rule for clocks is **superseded** by [network-keys-and-clocks](../network/network-keys-and-clocks.md).

## Problem

Six dead producers cost almost nothing, because the engine skips a silent leader in one round of votes. One slow producer took p99 to
between 910 and 2,196 ms, and six to 3,012 ms. A producer leads 4.8% of the slots, so each of its turns must cost nearly nothing.

A view that is given up 300 ms into its slot is free, because the next leader still seals on time. The job is therefore early
detection, not a better schedule.

## Ending a view early

| Option | Result |
|---|---|
| The leader declines | Too late from a frozen or distant machine. Kept for the one case that only the leader can see, a block that is on time but small |
| A weighted schedule at automatic epoch changes | Not built. It needs a protocol rule, reacts only once per epoch, and does nothing for a leader that dies mid-slot |
| Hide the leader's messages, so that the engine thinks it dead | Rejected on paper. It loses that producer's votes |
| Expire the engine's view timer through the context that we pass it | Chosen. The engine signs and journals the vote itself, and a timer that fires early is always safe |

The timer is the one `sleep_until` of the engine's `voter` task. A release that renames the task turns the mechanism off, and the tests in
`degraded_producers.rs` then fail.

## What each part gains

Simulated p99 in milliseconds, with two of seven producers degraded, 45 s and one seed. The parts were switched off in a copy of `b5ede73`.

| Parts | Clock +2 s | 400 ms delay | Frozen | Slow CPU | Slow disk | Slow link |
|---|---|---|---|---|---|---|
| None | 1,984 | 1,009 | 984 | 1,008 | 1,008 | 1,008 |
| Median clock | 509 | 712 | 984 | 1,008 | 1,008 | 1,007 |
| Filling a missed slot | 3,052 | 1,008 | 984 | 985 | 1,009 | 1,008 |
| Reputation | 1,958 | 810 | 958 | 884 | 809 | 960 |
| Beacons | 1,984 | 510 | 510 | 1,008 | 509 | 510 |
| Beacons and filling | 3,058 | 510 | 510 | 701 | 510 | 509 |
| Beacons and reputation | 1,960 | 509 | 509 | 883 | 509 | 510 |
| All | 509 | 509 | 509 | 523 | 510 | 509 |

Reputation alone, which I had expected to be the main mechanism, is not enough: learning and retrying cost more than 1% of the slots. Beacons do most
of the work. Reputation removes the slow processor's remaining turns, and makes a run of adjacent degraded leaders cost 10 ms each instead of 120.
Filling a missed slot makes a wrong clock worse unless the clock is corrected. That can happen in a rolling upgrade, before a quorum answers clock
requests.

The first beacons came from the network task for as long as the turn lasted, so a leader with a stuck executor kept sending them. Ending them when the block is due took the slow
processor from 810 to 533 ms.

## On separate machines

21 producers on 2-core virtual machines, defaults, `arcade` at 4,000 a second, one transaction per request, sent straight to the 15 healthy producers and not through
followers. Each figure is one run of 25 to 90 s; none lost a transaction or a slot, and all roots matched. The first column is a working copy shortly before `99e0d09`, and the second one shortly before `b5ede73`.

| Degraded | p99, first | p99, second | Slowest, second |
|---|---|---|---|
| None | 568 | | |
| Six clocks 2 s ahead | 560 | 561 | 706 |
| Six at 0.15 of a core | 587 | 571 | 707 |
| Six frozen for 1.5 s of every 3 | 565 | 578 | 827 |
| Six with 400 ms of delay | | 587, 615 | 818, 1,173 |
| Six links of 20 Mbit/s | | 585 | 1,096 |
| One link of 20 Mbit/s | | 570 | 740 |
| Six disks of 20 IOPS, two of which were too slow to join at all | | 566 | 657 |
| Two slow links, two delays and two slow disks | 581 | | |

## A leader that stops mid-slot

Each run killed or froze up to six leaders, 250 to 490 ms into their slots. The target for the slowest transaction is 900 ms, and **it is not met**.

| The block for the missed slot seals | Slowest of each run | Cause |
|---|---|---|
| After a fixed 80 ms | 1,077; 1,080 | A leader runs about 20 transactions a millisecond, so some of the 2,500 waiting ones missed the block and waited another slot |
| When no transaction waits, within 220 ms | 1,131; 1,043 | Steps shorten toward the seal, and the seal was always 8 ms away, so the tail of the backlog ran in tiny steps. Fresh arrivals also kept postponing it |
| The same, with steps paced by the latest seal time, and fewer than 32 waiting counted as none | Not measured on machines | |

In the one traced run of the first design, four of the six stops stayed under 870 ms. The simulation stays under 900 ms in every phase. What a block leaves out is not the newest transactions,
because the scheduler shares a block by sender. Running a recovery block oldest first would bound the damage of an incomplete one.

## The simulation's model of time

Charging a step's transactions only after the step hid their cost from the leader's flow control. Two of 400 seeds then stalled for good: each leader sent 650
transactions in one step, and every voter timed out. The executing task's clock now advances with each transaction, and both seeds recover.
