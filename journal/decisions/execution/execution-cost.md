# The cost of executing a transaction

## Problem

In the first profile of `transfer`, about 15% of all samples were lookups in the block's writes and ids, which were B-trees with
byte-string keys, together with `memcmp`. Another 8% were in the allocator.

## Changes

`cargo run --release -p meterchain-chain --example execution_cost -- transfer 1 0 10`, in µs of CPU per transaction: the median and range of
five alternating runs on a busy 32-core AMD EPYC machine. One binary varies by 30% there. The machine has no hardware counters,
and the engine does not run under Callgrind. **No single change is larger than that noise.**

| Version | Replay | Root and seal checks |
|---|---|---|
| First version | 11.1 (10.3–16.6) | 3.0 |
| Writes and ids in hash maps | 11.0 (10.4–11.6) | 3.5 |
| A write reuses the lookup of the preceding read | 10.0 (9.6–11.0) | 3.3 |
| After [instance reuse](instance-reuse.md) and other engine changes | 6.5 (5.9–6.6) | 3.7 |
| Keys of reads built without allocating | 6.1 (4.8–8.7) | 3.6 |

The hash map moved work instead of removing it, because the seal then had to sort the writes for `State::apply`.

On an idle machine, three runs each from `3f102a9` (which has instance reuse) to `f90bbe3`: `arcade` replay went from 16.5 (14.6–19.3)
to 13.5 (13.5–14.0) µs, and `transfer` from 7.1 (6.7–7.3) to 7.0 (4.7–7.1) µs. That range of commits also holds changes to the engine and the state tree.

The profile is flat afterwards. The largest items outside the contract are SHA-256, cache misses in the state tree, the allocator and
resetting the contract's memory. Building cost 1.7 to 2.8 µs more than replay; it reads the 745 ns thread CPU clock at least twice.

## The duplicate set

Every branch needs its own set of up to millions of ids, and clients tend to share one expiry slot. A persistent tree would copy
a path for each id. The set is instead a few immutable sorted runs per expiry slot, each with a Bloom filter, merged by size up to
131,072 ids. A fork clones one pointer, and a slot expires without visiting its ids. The alternative was not built.

## A two-core producer at 30,000 transfers a second

The p99 at this rate had been 967 to 1,123 ms. These runs use one producer and one follower on 2-core Zen 5 guests, and 18 s of
`meterchain bench --workload transfer --rate 30000` with a raised block budget.

The host decides that figure more than the code does. With 1 to 8% of a core in steal time, `65c248f` had a p99 of 907, 658, 900, 789,
586 and 645 ms and left 28 to 40% of the machine idle. A producer with 50 to 74% in steal time (not read in the last run) had 807, 2,527 and 2,670 ms at
`a90b6c4`, and 3,815, 2,627 and 16,556 ms at `eaaf46d`; there half of the load came through the follower.

| Thread | µs per transfer | Largest items in one profile |
|---|---|---|
| Executing | 9.5–10.7 | State reads 2.4, memory reset 0.9, SHA-256 0.6, duplicate checks 0.7 |
| Admission | 7.7–8.1 | Signatures about 4, the sender's account 1.0 |
| HTTP and network | 6.9–8.1 | Thread wake-ups 0.8, allocation 0.6 |
| Worker pool | 4.2–5.1 | The state root: SHA-256 1.3 |
| Storage | 1.8–2.0 | Reading the block's transactions 0.7 |
| Process | 31–35 | |

The roofline is about 9 µs: 2.3 for a signature in a large batch, 1.5 for the call with a warm cache, 2.6 of SHA-256 and an estimated
2.5 for the cache misses of the state tree. No function has more than 4% of the process.

| Change | Commit | Process µs, alternating | Process µs, all four at once on 8 cores, 15,000 a second each |
|---|---|---|---|
| None | `65c248f` | 34.6, 31.4, 31.6; 32.0, 31.8, 31.3 | 48.4, 45.0, 46.6 |
| A transaction in one allocation, without a copy of its encoding | `2a10306` | 32.8, 32.4, 34.1 | 48.1, 46.0, 46.0 |
| Also prefetching the senders' accounts level by level | `ba5b192` | 33.2, 29.9, 34.6; 34.6, 34.6, 32.4 | 47.4, 44.7, 47.2 |
| Also reading rows and accounts without allocating | `e942535` | 32.6, 34.2, 32.9 | 49.7, 45.3, 46.3 |

All three were reverted. The guess behind them was that the cost is per transaction, in cache misses. The last column refuted it:
at half the rate a transfer costs 45% more, so much of the cost is per request and per admission batch. Two rates put a batch's fixed
cost near 270 µs. A pause of 5 ms after a bulk request took admission from 8.3, 7.8 and 8.1 µs to 5.2, 5.0 and 4.7, of which about 1 µs
moved to the worker pool, and the process from 33.8, 28.8 and 32.0 to 28.5, 30.0 and 23.7. [The API's entry](../api/api-cost.md) has the adopted form.

| Also not adopted | Result |
|---|---|
| Thin LTO with one codegen unit | 26.6, 25.7, 26.8 µs against 27.5, 26.5, 26.7, run at once on a 32-core machine, for a build of 7 minutes instead of 4. A build with fat LTO was stopped after 10 minutes |
| Resetting only the 4 KiB pages of a contract's memory that are not zero | `execution_cost` replayed a transfer in 4.9, 6.6, 5.4, 5.0 µs against 5.5, 5.9, 5.8, 4.8 |
