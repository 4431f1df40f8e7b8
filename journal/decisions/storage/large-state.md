# Writing to a state larger than the cache

> Writing to a state larger than the cache. **Superseded** by [ordered-state](ordered-state.md) and [page-log](page-log.md).

Superseded by `ordered-state.md` and `page-log.md`.

## Problem

The default fuel budget admits about 90,000 new rows a second. With millions of rows, 2-core producers
stored 20,000 to 27,000 and missed up to a fifth of the slots. Each key lands in another bucket, which is
read, verified and rewritten with its branch. An update of a cold row costs the same as an insert.

## The cost of a row

`state_cost 1000000 10000000 150 2 8 50`. Each variant alternated with its reference on three 2-core machines
(two for the last row). Commit 69b5a22 has the options.

| Change, by itself | CPU µs per row | Bytes written per row | Kept |
|---|---|---|---|
| Small tables, 8 in the first level, level ratio 5 | 71, 80, 67 → 60, 70, 56 | 5,200 → 4,000 | Yes |
| Then checkpoints ingested without the journal | 55, 60, 43 → 50, 56, 44 | 4,000 → 2,900 | No: it needs its own commit protocol across columns |
| Or key-value separation | 55, 60, 43 → 56, 64, 51 | 4,000 → 3,000 | No |
| Or 16 tables in the first level | 56, 55 → 58, 56 | 4,000 → 3,750 | No |

We had blamed compaction, but it was only 40% of the time. The read before the write takes 17 to 28 µs on
the executing thread, so no setting reaches 90,000 rows a second.

## Limiting the keys of a block

A higher price for new rows would not cover cold updates, and a higher price for all writes would penalize
small states and break the contracts' fuel reservations. Instead the leader closes its block at a number
of distinct written keys. It decides after appending a transaction, so it cancels no draw.

Offered 70,000 rows a second, on 21 two-core producers unless stated. The rows ran in sequence, mostly on one
growing chain, so they do not isolate each change.

| Build | Million rows | Missed slots |
|---|---|---|
| No limit (4 producers) | 0 to 1.7; 1.7 to 9.7 | 3 of 100; 109 of 695 |
| 9,750 keys, doubled after a missed slot (410732f) | 0 to 9.3; 9.5 to 11, after a restart | 6 of 1,025; 55 of 221 |
| 7,800 keys, never doubled | 11 to 16 | 19, 8, 10, 15 of 109 |
| Alternately, with compaction at nice 10 | 12 to 15 | 2, 9, 9 of 109 |
| With drafts (`handover.md`) | 16 to 17 | 44 of 193 |
| A draft's step ends after one slice (one producer dead) | 17 to 18 | 4 of about 150 |
| The same on a new chain | 0 to 10 | 0 of 1,338 |
| The limit starts at 3 million entries (4 producers) | 0 to 1.4; 1.4 to 2.9 | 4 of 101; 0 of 203 |

Each doubled block tended to miss the next slot. A draft checked its deadline only between steps, and one
step of slow transactions lasted until the seal. The limit starts at 3 million entries: on a small state it
only cut a backlog of transfers from 9,000 to 6,500 a block. The checkpoint thread keeps its priority, because
changed pages accumulate while it waits.

## Memory during catch-up

Peak memory of a 2-core follower that replayed the first row's chain, one run each:

| Build | Peak MiB | Height after 240 s |
|---|---|---|
| A checkpoint follows 50,000 new entries | 4,660 | 1,547 |
| Changed bytes are counted, the committer waits at 384 MiB, and compaction is at nice 10 | 4,280 | 1,087 |
| A fetched range is also committed in parts of 24 MiB | 1,757 | 826 |

Up to six replayed ranges were queued for the committer. The inserts end at height 922. They now replay more
slowly, probably because fewer pages stay in memory and checkpoints are more frequent.

## A cold page cache

Four producers that restarted after two idle minutes finalized only 700 transactions a second for 35 s.
Their machines reclaim unused page cache, so every page load waited for the disk. A starting node now reads
its state files sequentially. With the cache emptied before the restart, and 4,000 a second from 15 s after it:

| Alternating runs | p50 ms | p99 ms |
|---|---|---|
| Before | 429, 2,583, 2,227 | 4,578; in two runs over 1% expired after 10 s |
| With the preload | 323, 319, 318 | 611, 593, 604 |

## Result

21 two-core producers, a million accounts, ten million rows and 4,000 `arcade` transactions a second. The
earlier figures are from other machines and did not alternate with these.

| | Earlier | Now |
|---|---|---|
| p99 over 120 s, ms | 630, 847, 667 | 600, 606, 617 |
| Producers' peak memory, MiB | 1,335–1,516 | 1,301–1,385 |
| Empty follower to serving, s | 55, 63, 60 | 33, 37, 39 |
| Producer's restart after SIGKILL, s | 6.0, 5.0, 6.2 | 5.9, 6.6, 5.2 |

## Not solved

- The default budget inserts 15,000 rows a second into a large state. The excess waits, and can expire.
- Execution loads one page at a time, so a state that is not in the page cache runs at the disk's latency.
- fjall blocks readers while it syncs a manifest or deletes tables. Under the insert load, each producer had
  about 20 reads of 20 to 300 ms in 100 s; CPU contention may explain some of them.
