# Admission on several threads, with one pool

## Problem

One thread read each sender's account, checked the pool three times and inserted, at about 4 µs besides the signatures. That limited a node to about 90,000 a second.

## Options

| Option | Result |
|---|---|
| Shard the pool by payer | Not built. Copies of one id can have different payers, a sponsor's bills span senders, and the capacity, the windows and the order of arrival are global, so every reader would merge all shards |
| Split each batch over a private pool, then insert it (bfb11540) | Checks and insertion alternate. The inserting thread ran 1.6 µs per call, but a call took 4.2 to 4.6 µs |
| Check the following batches while one is inserted (chosen) | See below |

The checks also read their accounts in one batch, and a sender's count, bytes and own bills share one map entry. A selection that has room for everything skips the fair queue.

## Measurements

`measure_throughput` with 100,000 accounts and 50,000 pending, alternately, on a shared machine under other load. Each figure is µs per transaction, the mean of four blocks.

| Cores | Measure | Before | After |
|---|---|---|---|
| 2 | Admission, elapsed | 7.5, 7.1, 8.8 | 6.5, 6.6, 6.2 |
| 8 | Admission, elapsed | 9.3, 8.5, 8.8 | 3.1, 3.6; the third run was cut off |
| 8 | Admission, CPU | 12.4, 11.6, 11.7 | 8.1, 8.2 |
| 2 | Removal at finality | 1.2, 1.0, 1.0 | 1.0, 0.9, 1.1 |

An earlier series on two cores, before the pipeline, showed no difference (6.2 to 8.2 against 6.4 to 8.0), so that gain is uncertain. The fair selection stayed at
1.3 to 2.0 µs, and the benchmark does not cover the selection that skips it.

**The target of 2 µs is not shown.** Insertion and removal share one lock and take about 2.6 µs together on this machine, mostly in cache misses of two hash maps
and a B-tree. That allows a node about 250,000 a second of its own clients' calls and nothing else. Sharding by sender is the next step if one node must admit more.
