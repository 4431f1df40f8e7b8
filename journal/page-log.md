# Storing pages in a log

## Problem

fjall stopped the chain twice. It halts writes at 30 first-level runs but schedules compaction only after a flush, so a
halted writer waits for ever. It also reported a torn, unsynced batch as corruption. b969841 fixed both in place, by compacting on
the writing thread and by cutting off the last batch. What remained was the cost: compaction rewrites cold data, a
held snapshot keeps memtables, and every read passes an index that the tree does not need, since a parent can hold its child's location.

## Stores

The ordered tree's page traffic for 16 million new rows on top of 100 million, with a synced batch every 16,000 packs, on two cores
of an idle machine, one run each. The three libraries ran with default settings and without compression, on a replay of that traffic
(`journal/experiments/stores` in the commit "Compare general-purpose stores under the ordered tree's traffic"). Their figures exclude the tree.
The log's are `state_cost`'s whole checkpoint, which also encodes and compresses the pages and stores each block's writes.

| Store | Elapsed µs per row | CPU µs | Bytes written | Write calls per 1,000 rows |
|---|---|---|---|---|
| fjall 3.1 | 0.57 | 0.90 | 124 | 8 |
| RocksDB 11 | 0.75 | 1.07 | 129 | 0.1 |
| redb 3 | 1.89 | 1.53 | 409 | 100 |
| Page log | 1.12 | at most 1.12 | 70 | 0.04 |

We expected the LSM stores to lose by far more. Once the tree is ordered, either would meet the insert target, so nearly all of the
gain is the tree's. redb's scattered writes would need 10,000 operations a second at 100,000 rows. The log was chosen for the rest:
one read per page with no index or filter in memory, reads that can be started without waiting, old versions that cost no memory, no
background thread, no C++ build, and files that the simulation's disk can tear sector by sector.

## Design

| Choice | Alternative, not built | Why |
|---|---|---|
| Each reference holds the oldest segment below it, and the oldest segments are collected first | Live bytes per segment, and the emptiest first | No accounting can drift, nothing is scanned, and the root alone says which files are needed |
| A young and an old stream | One stream | One stream would copy the whole cold state for each equal amount of hot writes, and ten minutes of that must be retained |
| | A sweep in key order | It would make scans sequential, but needs four times the live size at the end of a cycle |
| A page owns its loaded nodes | A cache by location | A replaced page is freed at once, instead of crowding out live ones until it is evicted |
| Later states adopt stored pages by hash | Applying their writes again | No hashing, and no assumption about which state was stored |
| Past heights are a checkpoint and the writes since | A checkpoint per block | About 20 MB/s at peak, retained for ten minutes |
| | States in memory | About 8 MB a block |
| | Undo logs on the newest state | A read would search up to 1,200 of them |
| A snapshot's parts are encoded from a held state | A temporary file, as before | 15 GB and two minutes of the disk at 350M rows. Holding a state now costs only delayed deletion |
| An import applies each part as an ordinary update | Grafting verified subtrees | It hashes twice, but needs no code of its own, and also serves the migration and the sorted runs |

A past height has no root, so it gives no proofs. Computing one would cost an anonymous client's request up to 32 blocks of `apply`.

## On a running chain

RESULTS
