# From a seal to the vote, and the cost of a call at 80,000 a second

## Problem

21 eight-core producers in four regions carried 80,000 `arcade` calls a second, with a p99 of 1.0 to 1.1 s once warm. [The table](../../measurements/80000-a-second.md) shows two gaps that belong to a node:

- **A voter was ready to vote to finalize about 50 ms after its stream was complete.** It replayed for 18 ms in the median, and only then stored the block, for about 30 ms. A voter enters the next view at that vote too.
  The notarization hides that near the leader, but three voters in ten waited for it by 6 ms or more, and one in ten by 34. A bare quorum needs those.
- **A leader is bound by its total processor time.** Alone on eight cores it builds a call in 3 µs. In a node it takes 5.8 µs, and 42 µs of all threads divided by eight cores is 5.3.

## Changes

The gains are µs of CPU for each call, in a follower's profile at 40,000 a second with a million accounts. Each is one profile before and one after, on a machine that was also compiling, and is read from the functions that the change touches.

| Change | Before | After |
|---|---|---|
| [The heap's reserve stays resident](../../bugs/fixed/node/heap-reserve-faulted-in-ten-times-a-second.md) | 3.3 | 0.2 |
| Each allocation prefetches the next block of its free list: the allocator and the tree's update, on the workers | 1.9 | 1.0 |
| A batch of signatures is split into parts of at least 384 instead of 128 | 5.0 | 4.0 |
| Each thread appends keys and versions to a chunk of its own: appending and finding a version | 1.3 | 1.0 |
| The replay reuses the hashes of the stream. Producers now hash that too, so they only move this off the ledger thread | 0.55 | 0 |
| **The whole follower,** scaled to equal time in contract code | **51.1** | **43.5** |

Three changes move work instead of removing it:

| Change | Why it is safe |
|---|---|
| **A block is stored beside its replay.** Every node now compares a stream with its header as the chunks arrive, which only followers did | The log is keyed by a block's id, so it needs a matching body, and not a valid one: a restart replays each candidate. The vote still waits for both. At most two blocks are stored early between two finalizations, so a stall fills the disk no faster |
| A leader does not pack while it builds. That is an eighth of its processor time | At most four blocks wait, and no complete pack. The first version [could stop the packer for minutes](../../bugs/fixed/storage/frequent-leader-packed-nothing.md) |
| Ids are sorted with each early root, and the last writes and the draws are prefetched | No result depends on them |

A replay takes a chunk's hashes only if the stream's hasher had the same commitments and rules before that chunk. So it does not matter whether the two have seen the same chunks, and
`hashes_of_later_chunks_do_not_hide_a_changed_entry` covers a leader that makes them differ. It was seen to fail without the comparison.

## Together

736d939f and cb9a10a5 ran alternately on a quiet 32-core guest: 4 producers with 7 cores, a million accounts, 80,000 calls a second for 45 s. The second build also has the other changes in between. Every call was executed.

| Build | A producer's µs of CPU for each call | p99, ms |
|---|---|---|
| Before | 67.1, 62.7, 67.3 | 652, 625, 1,090 |
| After | 60.7, 58.9, 59.4 | 1,340, 624, 871 |

So a producer that also serves a quarter of the players needs 11% less, and **these runs show no gain in p99**. The slow runs' cause was not recorded.

In four regions, on quiet hosts, a build with these changes held 80,000 a second for 150 s with a p99 of 872 to 919 ms, in one run. The median block was final 214 ms after its time, against 234 in the first run.
**The hosts differed and other changes took part, so that gain is not attributed.** Storing early shows little there: among the voters whose vote to finalize followed the notarization by over 3 ms, it came 59 ms after the seal,
against 64 and 80 ms in two earlier runs. Their share stayed at a third.

## Not adopted, and wrong guesses

| Option | Result |
|---|---|
| Storing early takes 30 ms off every block's finality | That came from two blocks of one voter. Over all voters, it can gain about 6 ms at the 15th vote while every region is up |
| Protocol 6 costs more than 5 | A follower took 46.5 µs on 0.5.0 and 51.1 before these changes, in one profile each. 1 µs of that was the heap's reserve, and about 2.5 were a second checkpoint within the window. The ledger thread took 4.5 and 4.6 |
| A default limit caps the rate | None did at 80,000 a second: no block ended for `budget`, `block_log` or `checkpoints` |
| Fewer early roots: three instead of seven in 40,000 calls | 2 to 5% of the CPU time of building and replaying. With one, the root after the seal took 25 ms instead of 8 |
| Hashing a leader's body on a worker | Not built. The committing thread spends a third of its time helping or waiting, so it is not the limit |
| Rewriting a contract's `abs` idiom, or avoiding Cranelift's spills | Not built. The disassembly agrees with [the earlier study](../execution/contract-code-speed.md): about 2 µs of 43 at best, in the validity path |
| Reading the free list's link with inline assembly | LLVM 22 crashed on it once the allocator was inlined. A volatile read in a function that is not inlined does the same |
| A follower that skips signatures, which are a tenth of its time | Not built. Every node would no longer check every rule |

## What remains

No item but the contract's own code, at 9 µs, is above an eighth of the total. The packer has 4 to 5 µs, the state root with its freeing 7, signatures 4 and checkpoints 2.
A follower with 10,000 players' calls a second needs about 4 of its 8 cores, so one whose host takes a third of its time falls behind.
