# Forty minutes at half the capacity

## Question

In 0.4.0, the open files and `state/` were still growing after 14 minutes of load. Do they, the memory and the p99 level off?

## Method

One run of the release build of 413bab4d. Four producers, a follower, a gateway and the generator shared four cores of a virtual machine (AMD EPYC),
with their data on its disk. Compilers ran on the same cores at the lowest priority, and for about half of the time another devnet did too.
In three runs of 12 s, this layout carried 8,000 transactions a second with a p99 of 956 ms, and refused 40% of 12,000.

```sh
meterchain devnet up --dir net --producers 4 --followers 1 --gateways 1 --detach
meterchain bench --devnet net --rate 3800 --duration 2400 --targets g0 --connections 3000 --feeds --rows 'arcade/balances/{account}'
```

From minute 17 on, a second generator added 200 transactions and 100 reads a second through the gateway and the follower, on 400 sockets
that it replaced every minute. It was meant to run from the start, but had too few sockets for its feeds. To fit the disk, two producers and the follower
kept 256 MiB of history. A script read `/proc` and the data directories every 30 s.

## Results

All 9,120,000 transactions of the first generator were executed, with a p50 of 370 ms, a p99 of 642 ms and a maximum of 1,060 ms. No slot was missed,
no feed had a gap, and the state roots matched.

| Minute | 2 | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 |
|---|---|---|---|---|---|---|---|---|---|
| The median second's p99 in that minute, ms | 589 | 607 | 599 | 604 | 609 | 630 | 606 | 601 | 673 |
| The worst second's, ms | 769 | 813 | 788 | 911 | 896 | 848 | 816 | 675 | 886 |
| Anonymous memory of the largest producer, MiB | 267 | 277 | 315 | 339 | 387 | 403 | 403 | 433 | 435 |
| Of the smallest | 259 | 265 | 285 | 317 | 331 | 337 | 371 | 379 | 385 |
| Of the follower | 255 | 306 | 330 | 339 | 374 | 406 | 406 | 406 | 438 |
| The state cache within each of those | 19 | 26 | 37 | 47 | 57 | 67 | 78 | 88 | 99 |
| Anonymous memory of the gateway | 314 | 314 | 348 | 356 | 397 | 429 | 437 | 437 | 441 |
| Open files other than sockets, on a producer that keeps every block | 29 | 32 | 39 | 42 | 44 | 46 | 47 | 50 | 52 |
| On one that prunes | 29 | 33 | 40 | 43 | 44 | 42 | 44 | 44 | 44 |
| `state/`, MiB | 72 | 195 | 425 | 526 | 547 | 565 | 583 | 584 | 620 |
| Rows, in thousands | 190 | 290 | 460 | 630 | 810 | 990 | 1,170 | 1,350 | 1,524 |

The last count of rows is exact. The others assume that every player has its two rows, and 0.15 items for each transaction. The gateway always had 11 files
beside its sockets, and each node ended with the sockets that it had before the second generator. The worst second of the run had a p99 of 1,020 ms.

## Causes

| Figure | Level? | Cause |
|---|---|---|
| p99 | Yes | |
| `state/` | From minute 12 on, it follows the rows | Until then it gains 43 MiB a minute, because it holds ten minutes of writes for past heights. Afterwards it gains under 4 MiB a minute, or about 110 bytes for each new row, and so falls from 875 to 427 bytes per row |
| Open files | They follow `state/` | Each of its segments of 32 MiB stays open. A node also keeps the last 8 packs that it has read open, and `bench` reads headers at the end of each run |
| Memory of a node | **Not in this run.** It gains 2.5 to 4 MiB a minute after minute 15 | The state cache explains 2.1 MiB of that, since `arcade` keeps minting items. The rest, 10 to 47 MiB in 25 minutes, came mostly in steps of about 30 MiB, and was not traced |
| Memory of the gateway | From minute 26 on | It gained 80 MiB in the nine minutes after sockets began to be replaced, and 4 MiB in the last 14 |

## With a full state cache

The cache would have needed over two more hours to reach its default of 384 MiB. A second run therefore gave one producer a cache of 32 MiB, and 12,000
transactions a second over HTTP for 23 minutes. It shared two cores with its generator and at times with other devnets, so it refused 0.8%, and its latency means nothing.

| Minute | 1 | 2 | 4 | 8 | 12 | 16 | 20 | 23 |
|---|---|---|---|---|---|---|---|---|
| Anonymous memory, MiB | 520 | 564 | 593 | 594 | 595 | 595 | 595 | 599 |
| `state/`, MiB | 56 | 115 | 262 | 551 | 807 | 860 | 903 | 953 |
| Open files other than sockets | 28 | 30 | 35 | 44 | 51 | 53 | 55 | 56 |

Memory stayed between 593 and 600 MiB over the last 13 million transactions. So a producer's execution and storage leak nothing measurable, once the cache is full.
That run had no peers and no sockets, and so does not explain the untraced steps of the first.
