# From a certificate to a player's receipt

## Problem

At 40,000 transactions a second over four regions, a block was [final 100 ms later](../../measurements/where-the-time-goes.md) than the round trips allow. The committer spent 3 µs a
transaction, on the thread that the next vote waits for.

## Changes

| Work | Before | Now |
|---|---|---|
| The mempool's update, the metrics and freeing old blocks and states | The committer, and the freeing of blocks even before the API's head moved | The thread `final_blocks` |
| Sending a certificate to the followers | The ledger thread, after its current build or replay step | The consensus engine's callback |
| A follower's check of the body against its header | After the certificate | As each chunk arrives |
| A follower's write of the block, which HTTP clients wait for | After the certificate | Before it, unless the node or its disk is behind |
| Finding a watched transaction's entry | A table of the whole block, and a lock that the block's matching held throughout | The notice carries it, and the watchers have 32 locks |
| API threads | At most 4 for connections, and 2 for reads | Half the cores for each |

The debug line "finalized a block" now precedes the mempool's update, so `scripts/measure-phases` shows finality earlier by that work, although clients never waited for it.

## Measurements

One producer on 7 or 8 cores at 30,000 `arcade` transactions a second in batches, in µs of CPU per transaction. The machine was compiling, and each figure is one run.

| Thread | de503a64 | After, with entries that keep their encoding |
|---|---|---|
| Committer | 2.99 | 1.04, 1.15 |
| `final_blocks` | | 1.08, 1.23 |
| API connections, on 3 or 4 threads | 9.6 | 7.6, 8.9 |

The three changes to a follower's path were not timed by themselves. On one machine they are smaller than the noise of a p99.

## What remains

- **Storing a block takes about 0.9 µs a transaction before the vote:** a median of 110 ms for 125,000 entries in a development build. Across regions the notarization hides it, and on a local network it does not.
  The kernel's write is 40 to 55% of the committer, mostly clearing new pages. Writing chunks while they stream would remove it, but a record's checksums precede its payload and depend on its length, so that needs a new log format.
- **A follower's socket still costs 53 to 56 µs for each own action,** at 5,000 a second over 2,000 sockets beside 35,000 others on four cores. I found nothing to cut: the kernel has 28%, and no function above 5% of the rest.
  That suggests cache misses beside the replay, which a machine that does not execute would avoid.
