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
