# The state root and checkpoints on many cores

## Problem

At 250,000 transactions a second, no serial stage may take much more than 2 µs for each. With 14 workers, a root for 12,500 `arcade` transactions took 28 ms, or 2.2 µs
each. Over half of that was not hashing: the thread that held a replaced state last freed its nodes, with a cache miss for each.
In a node that is the thread that is about to seal, or the committer.

## Changes

| Change | Kept |
|---|---|
| A state that is dropped hands its tree to one reclaiming thread, which frees it breadth first with prefetching. A task of the pool would not do, because a worker that waits in a `join` can start it | Yes |
| An update splits down to 96 keys instead of 256 on each side | Yes |
| Workers compress a checkpoint's leaf pages and change sets, and adopt its pages | Yes |
| A checkpoint is due at 32 MiB of changes for each worker, and at least at the former 128 MiB | Yes, but not measured on a node |
| A parallel sort and encoding of the writes | No. It is in dd17e3a7 |

## Measurements

`state_cost ordered WORKLOAD 1000000 0 TRANSACTIONS BLOCKS THREADS` on a quiet 32-core AMD EPYC, pinned to as many cores as threads, with `MIMALLOC_PURGE_DELAY=-1`.
a4b99f42 and dd17e3a7 ran alternately, three times. Each figure is a run's median time in ms to apply and finalize a block.

| Transactions, threads | Before | After |
|---|---|---|
| `arcade` 12,500, 2 | 69.8, 44.3, 39.9 | 33.3, 29.4, 31.2 |
| `arcade` 12,500, 14 | 27.6, 30.0, 26.2 | 12.3, 11.4, 11.5 |
| The same without the reclaiming thread | | 27.4, 24.6, 24.8 |
| The same with the former task size | | 13.0, 11.8, 11.8 |
| The same without the parallel sort | | 13.1, 11.2, 11.4 |
| `arcade` 62,500, 14 | 71.4, 67.6, 63.8 | 30.3, 27.5, 29.6 |
| `arcade` 1,000, 14 | 6.5, 6.2, 4.7 | 3.1, 2.8, 2.7 |
| `arcade` 1,000, 2 | 9.3, 8.3, 9.6 | 7.4, 4.4, 5.4 |
| `pack` 1,000 (50,000 new rows), 14 | 16.0, 14.1, 13.7 | 8.2, 7.6, 8.5 |

| µs for each key; a transaction has about 2.3 | Before | After |
|---|---|---|
| A checkpoint of 200,000 transactions, 14 threads | 1.06, 1.24, 0.94 | 0.98, 0.72, 0.72 |
| A checkpoint of a million | 0.24, 0.33, 0.23 | 0.18, 0.17, 0.15 |
| CPU of all threads, 12,500 on 2 | 6.9, 5.3, 4.3 | 6.4, 4.8, 5.0 |
| CPU of all threads, 12,500 on 14 | 5.5, 6.0, 5.1 | 7.5, 6.4, 6.6 |

Nearly all of the gain is the reclaiming thread. The wrong guess was the sort, which gained nothing and cost CPU time. A checkpoint's cost for each key falls fourfold
when it covers five times as many, which is why its trigger follows the cores.

On two cores the root is ready sooner, but takes no less CPU time. On 14 it takes a fifth more, which includes the sort that was removed afterwards.

## Not solved

- 14 threads are only 2.7 times as fast as two. The cause was not isolated.
- A lookup that is not batched is a chain of about 20 cache misses, and the largest item in the profile. Wider nodes in memory would shorten it without changing the root.
- A checkpoint's writes and syncs do not overlap with its compression.
