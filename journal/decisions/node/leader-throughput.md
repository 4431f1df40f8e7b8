# The leader's throughput

## Problem

One thread selects, executes and streams a leader's transactions, in about 400 ms of each slot; the rest is the seal and the
handover. 80,000 transfers a second therefore leave it 10 µs each. It took 12 to 14 µs, in a flat profile: the CPU clock 14%, the
block's hash maps 14%, reads of the parent state 13%, the allocator 7%, selection 4%.

All machines are AMD EPYC guests without hardware counters, on shared hosts. The same binary on the same 2-core machine took
from 27 to 50 µs per transfer within a quarter of an hour, so small differences mean nothing. Runs use `meterchain bench` with
60,000 accounts and a raised block budget, and last 13 to 30 s. State roots matched in every run that reported them.

## Each change by itself

One producer and one follower with 2 cores each, 30,000 transfers a second, three alternating rounds. Figures are percent of one
core for the executing thread. Each row adds to the one above. In rounds two and three the host was slower and several runs fell behind.

| Change | Leader | Follower | Whole producer, round one |
|---|---|---|---|
| None (`7629954`) | 42, 44, 41 | 28, 22, 19 | 37 µs |
| Ids inline in the pool, short lock holds, `ahash`, two allocations per transaction instead of four (`ddf477a`) | 42, 54, 47 | 28, 30, 30 | 36 µs |
| Writes inline in the block's map, cached contract record, no sort or entry copy, prefetched transactions (`341d2f0`) | 35, 37, 34 | 22, 23, 18 | 34 µs |
| No system call for short meter intervals (`a01a9e5`) | 26, 32, 33 | 22, 16, 22 | 29 µs |

The first change was a wrong guess at this load: it gains nothing without a backlog, and its gain with one was not isolated. Nor
were those of `2527344` (fewer id lookups in selection) and `e3c54ea` (admission's budget scaled by cores). Halving that charge
again (`64c64c6`) gave 62,000 against 56,000 a second at 140,000 offered on two local cores, and nothing at lower rates, in one run each.

The meter now takes an interval of up to 10 µs from the monotonic clock. The cost is that a preemption which fits in such an
interval is billed. Restartable sequences could detect it, but they depend on the C library and the kernel version and were not built.

## Parallel execution on contended machines

On 21 producers with 8 cores, machines that lost processor time to their host fell seconds behind. The executing thread took a write
lock after each transaction, and so waited whenever a worker was descheduled while reading. It now defers such writes to a
map of its own. Only a scan and the state root still wait for the lock.

| `arcade` per second | Serial | Parallel, waiting | Parallel, deferring (`4252bb7`) |
|---|---|---|---|
| 38,000 | p99 6,183 ms | 707 ms | 664 ms |
| 45,000 | 35,700 final | 4,941 ms, 3 missed slots | 719, 763 ms |
| 50,000 | | 40,400 and 43,800 final, 4 and 2 missed slots | 810, 1,150, 1,177 ms, no missed slot |

Both parallel columns poll 5,000 times instead of 200 before a worker sleeps, and add a worker for 4 waiting tasks instead of 8. With
one producer at 55,000 offered, that gave 46,400, 55,900 and 56,300 a second against 41,800, 55,000 and 52,300. Polling alone gave
45,500, and two workers instead of four 42,600, in the first of those rounds.

## Results

One producer and one follower.

| Load | Cores | Result |
|---|---|---|
| 80,000 transfers | 8 | p99 888, 690, 893 ms; three runs before `4252bb7` had 1,357, 1,010 and 838. At `7629954`, 63,900 became final |
| 50,000 `arcade` | 8 | p99 653, 663, 847 ms |
| 30,000 transfers | 2 | p99 628, 649, 653 ms on a quiet host; 1.0 to 4.3 s on a contended one |
| 4,000 `arcade` through the follower, with 256 connections flooding reads and `simulate` | 2 | p99 562 ms without the flood, 634 with it on the follower, 738 with it on the producer |

| Overload | Near capacity | At about twice that |
|---|---|---|
| Transfers, 8 cores | 86,000; 83,300 | 82,400; 77,900 |
| `arcade`, 8 cores | 56,300 | 57,600 |
| `arcade`, 21 producers with 8 cores | 50,000 | 50,900 |
| Transfers, two local cores, loopback | 62,400 | 62,100 |
| Transfers, 2-core machine on a contended host | 23,000 to 30,000 | 18,500 |

The last row loses more than 10%. Receiving and decoding refused traffic competes with execution there, and no budget covers it.

## Not adopted

| Option | Result |
|---|---|
| Pacing by all transactions since the last pause, not by the last step (`7ff2db0`) | A trace showed pauses of 30 to 70 ms at 80,000 transfers a second. But at 90,000, in 21 alternating pairs of 20 s runs on seven machines, p99 was lower in 12 and higher in 9 |
| Thin LTO | Producer 101 and 104% of a core against 99 and 101%; follower 41 and 41% against 46 and 47% |
| Encoding a block for the log without the length pass | Seal to next block 37 and 44 ms against 41 and 39 |
| Admission verifying on its own thread on 2 cores | 27,500, 29,300, 29,700 a second against 30,000, 24,700, 30,000 |
| Building before the engine grants the view | Rejected on paper at first, because voters cannot start earlier. `handover.md` shows that this holds only on two cores |
| Encoding and signing chunks on another thread | Not built. An estimated 4% of the thread, for more cache misses elsewhere |
