# Storing pages in a log

## Problem

fjall stopped the chain twice. It halts writes at 30 first-level runs but schedules compaction only after a flush, so a
halted writer waits for ever. It also reported a torn, unsynced batch as corruption. b969841 fixed both in place, by compacting on
the writing thread and by cutting off the last batch. What remained was the cost: compaction rewrites cold data, a
held snapshot keeps memtables, and every read passes an index that the tree does not need, since a parent can hold its child's location.

## Stores

The ordered tree's page traffic for 16 million new rows on top of 100 million, with a synced batch every 16,000 packs, on two cores
of an idle machine, one run each. The three libraries ran with default settings and without compression, on a replay of that traffic
(`journal/experiments/stores` in c4acadc). Their figures exclude the tree.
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

`devnet backfill --accounts 1000000 --items 350000000` took 264 s on two cores, and left 2,876 MiB, or 8.5 bytes per entry. Four producers and
a follower then ran on separate 2-core machines with 8 GiB, with disks capped at 3,000 operations and 125 MiB a second, default settings and
one transaction per request. The first build is from just after aea54f3, with the discarded runs and without the leader's key limit; the second is
about 56a802d. All runs used one growing chain, and each figure is one run.

| | First build | Second build |
|---|---|---|
| `arcade` at 4,000 a second through the follower, p50 / p99 ms | 366 / 689 | 322 / 652; later 366 / 707 |
| The same on a new chain with 60,000 accounts | | 334 / 665 |
| Peak memory of a producer; of the follower, MiB | 952; 1,342 after its sync | 952; 1,181 |
| Empty follower to ready, under that load for the first 105 s | 203 s, about 2 million entries a second. The producers' p99 was 646 ms | |
| SIGKILL and an emptied page cache to ready, under load | 21.7 s | 5.6, 6.2, 6.0 s |
| 100,000 new rows a second offered for 60 s | 119,512 of 120,000 packs final; p50 0.5 s, p99 17 s; sent to the producers | All final; p50 6 s, starting behind the cold run's backlog; through the follower |
| Bytes written per new row, history included | about 100 | about 100 |
| `state/` at the end, with ten minutes of past heights | | 7,343 MiB, 21 bytes per entry |

The p99 misses 600 ms, but so does the small chain on the same machines, so the state's size is not the main cause. Running the checkpoint
thread at nice 10 gave 692 ms against 707, which is within the noise, and was not adopted. The chain ended just before its first past heights
expired, so only the tests show that the disk use then levels off.

The first restart had two causes, which were removed together. Parsing a genesis of 257 MB took about 5 s, so the data directory now keeps a summary of
it. Replaying 8 blocks took 9 s, because the preload used all of the capped bandwidth and every missed page queued behind it. The newest
192 MiB are now read first, in 2.3 s, the rest yields to misses, and 11 to 13 blocks replay in 1.7 s.

## Not solved

- Uniformly random keys. With 1,500 updates of random items a second beside 4,000 other transactions, everything became final, but p99
  was 4 s for both groups, and the follower fell behind the producers. After emptying the page cache of the running nodes, 28% expired within 45 s of load:
  a key then needs its index pages too, and a discarded run finds only the first missing page of a path. I/O threads that follow whole paths are the next thing to try.
- A leader budgets time, not the disk operations that its block will cost the other nodes.
- The snapshot was served from a freshly imported state, whose pages are in key order. An old state's pages are scattered, and are read one at a time.
- A version 1 chain pays for both trees. With a small state that made `apply` about twice as slow as b1a3053's figures in `state-tree.md`, before the
  cache changes in `ordered-state.md`. The two were not run side by side.
