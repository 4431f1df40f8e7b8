# Row subscriptions

## Problem

A page could follow only receipts. To show a boss, it subscribed to the contract and read its rows again after each block. In a studio's
trial of 0.4.0, one tab received 1.6 MB for 4,000 moves of other players, 60,000 such tabs would have needed 360,000 reads a second, and the
filter missed a row that a nested call had changed without an event. A payout's receipt went whole to each of its winners: 672 MB for 10,000 sockets.

## Decision

[The internals page](../../../docs/internals/rows.md) has the design. These were the choices; the rejected ones were reasoned about, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The source of changes | The sorted change sets that the state store keeps for past heights. The committer only stores a block's before it publishes the block, instead of after | Receipts miss nested calls. A Merkle difference of two states needs both trees, which a resumed client's past heights lack |
| A subscription's memory | A cursor in a log that equal queries share | A queue for each subscriber needs its own accounting. Holding the subscriber's last state needs no limit on rows, but a slow client would pin a tree, and a gateway has none |
| Matching | A join of two sorted sequences, in which each skips ahead | A lookup for each write costs the chain's rate on every node, and one for each query the number of players |
| An expensive query | It leaves the updater, and catches up on the fair read threads | A limit on the cost of a query would refuse large tables that are idle |
| The position | A height and an incarnation. Rows read over HTTP are then a valid start | The block id of receipt feeds adds 80 bytes to a message of 180. Rows need no `branch_abandoned`, because a snapshot repairs them |
| A gateway's link | One watch for each query. The follower names the written keys, or proves a small window again | Watching key prefixes would let a gateway run the node's updater unchanged, but the top 10 of an index would then push every change of that index |
| The example's leaderboard | A new action and a plain ordered table | An index on `players` slows every `roll`. An `IndexedTable` for the new action grew the module from 30,503 to 45,082 bytes, against 32,010 |

The feature has about 2,700 lines in `crates/api/src/rows`. Its constants bound work or memory, and each leads to the slower path or to a snapshot. None affects whether rows are right.

## Measurements

All are from one shared machine over loopback, with each node on two cores, so they are noisy.

**By the size of a query.** The chain had 99,000 accounts and 5,000 transactions a second, half `ranked_raid` and half `transfer`. Times are the CPU of the
API's threads for each block, in three rounds. "First rows" runs from the connection to the last snapshot, and includes a Python client.

| Subscriptions on a follower | First rows | Sent per block | API threads per block | Committer per block |
|---|---|---|---|---|
| None | | | 0.2, 1.2, 1.2 ms | 1.4, 1.7, 1.7 ms |
| The top 10 of an index with 2,500 changes a block | 9, 7, 6 ms | 1.2 KB | 0.9, 1.3, 1.5 ms | 1.5, 1.7, 1.9 ms |
| Its top 1,000 | 10, 5, 4 ms | 26 KB | 1.8, 2.2, 2.5 ms | 1.6, 1.9, 2.1 ms |
| A table of 99,000 rows, 7.7 MB | 156, 141, 113 ms | 168 KB | 9.8, 10.4, 11.0 ms | 1.7, 1.8, 2.2 ms |
| 25,000 single rows on 391 sockets, of which 665 change | 841, 1,062, 1,215 ms | 119 KB | 16.4, 16.9, 16.1 ms | 1.7, 2.0, 1.9 ms |

The 25,000 queries added 61 MiB, or 2.5 KiB each. The committer's column rises through the run with and without subscriptions; it runs no code for them.

| The same on a gateway | First rows | The gateway's CPU per block | Its follower's API threads per block |
|---|---|---|---|
| None | | 4.6, 5.3, 5.8 ms | 4.9, 7.0, 7.3 ms |
| The top 10 | 15, 3, 4 ms | 4.4, 5.2, 4.6 ms | 6.8, 8.4, 8.4 ms |
| The top 1,000 | 10, 6, 7 ms | 10.2, 11.6, 9.2 ms | 11.5, 13.3, 13.2 ms |
| 99,000 rows | 649, 714, 576 ms | 18.5, 16.9, 17.7 ms | 14.5, 14.7, 15.6 ms |
| 25,000 single rows | 1,024, 828, 1,127 ms | 16.3, 16.7, 16.6 ms | 10.9, 13.9, 13.9 ms |

No measured interval had a snapshot. Opening the 25,000 queries within a second added 141 MiB to the gateway, probably mostly for proofs in its queue; later rounds added nothing.

**A row that everyone follows.** 8,000 sockets on a gateway each followed their topic, their own row, the boss and the top 10, beside 2,000 actions a
second. Delivery is timed from the follower's first report of the block. The first version used its two cores poorly, probably for this reason: the task that wakes the sockets woke 32 at a
time, the other I/O thread found no work between two batches, and its wake moderation paused it for 4 ms.

| Wakeups for each turn | End the pause | p50, p99 in ms |
|---|---|---|
| 32 | No | 73, 158 |
| 32 | Yes | 65, 127 |
| 128 | No | 54, 108 |
| 128 (chosen) | Yes | 50, 110 |

Those are single runs. In two more alternating pairs, with a generator on two cores, the first and the last row gave p99 162 and 148 ms, then 166 and 116 ms.
A socket took 17 to 21 KiB in these runs, with its feed, its authentication and three row subscriptions, but a further socket [takes 9 KiB](gateway-overload.md#memory).

Roofline: each socket needs one TCP write for each block, whatever it holds. In a profile, `sendto` took 49% of the gateway's time, about 11 µs a socket,
and 29 of those points were the receiving side of the loopback. The feeds took about 5%, and the rest was cache misses in each socket's task. 25,000 sockets
therefore need about 140 ms of two cores for the writes alone, and **the target of 100 ms for that many is missed**: by proportion it holds up to about 7,000. A network card would
remove the receiving side, and more cores divide the rest. The machine's limit of 20,000 file descriptors kept the runs below 25,000 sockets.

**A payout.** One transaction had 500 events, and 2,000 sockets each followed one winner, on a development build. Three alternating runs:

| Subscription | Bytes for each socket | The follower's CPU |
|---|---|---|
| Whole receipts | 41,645 | 934, 1,086, 1,199 ms |
| `events=matching` | 748 | 55, 53, 52 ms |

An entry with many events is indexed by topic once, so each subscriber finds its own without decoding the others.

## Wrong guesses

- A new feed read the updater's latest block, which can be one behind the head. A subscription right after a deployment then ended with `not_found`, but only on a busy machine.
- `status` reported the cursor of the last change while a newer one was unread, so a position could fall. The model test caught it once it checked positions too.
- With only two cores for the load generator, its receiving took as long as the gateway's sending. The comparison above gives it ten.
- A link saw only the latest head when it woke, so two blocks that became final together gave a gateway's subscribers a snapshot. The follower now keeps each state as it is published.
- A failover that missed a block first gave every subscription a snapshot, also those of unchanged rows. The new follower now starts at the gateway's last block.
