# Overlapping the cache misses of execution

## Problem

A validator should spend at most 18 µs on a transfer, and catch-up should replay 100,000 and 200,000 a second on 2 and 8 cores.
[The earlier profile](execution-cost.md) was flat. With the ordered state tree it no longer was: the tree walk, the bucket search and the
block's key table took 4.3 of the 8.6 µs of replaying a transfer.

## Roofline

| Stage | Limit, µs | Why |
|---|---|---|
| Signature in a batch of 300 | 2.3 | Measured; [the arithmetic alone](signature-verification.md#roofline) is 0.9 |
| The call with warm caches | 1.2 | 1.8 in the `calls` benchmark, less 0.6 for clearing 64 KiB |
| Three state lookups | 0.3 | About 30 misses of 100 ns, ten at a time. One after another they take 3 |
| SHA-256 of the transaction, the body and the tree | 1.8 | Measured, with SHA-NI |
| Copying the tree's paths, receiving, decoding and storing | 2.5 | An estimate |
| Sum | 8.1 | |

## Changes

`execution_cost transfer 1 0 10` on an idle 8-core AMD EPYC guest with some steal time, three alternating runs, µs of CPU per transaction. Each
row adds to the one above.

| Version | Build | Replay | The root, which none of them changes |
|---|---|---|---|
| Clearing only used pages (`15a492a`) | 7.9, 7.1, 8.8 | 7.7, 7.0, 8.4 | 2.1, 2.0, 2.3 |
| Predicted keys, looked up 32 transactions at a time (`6e8a57c`) | 6.0, 5.8, 6.8 | 5.5, 5.3, 6.6 | 2.0, 2.0, 2.4 |
| Values read and written without allocating (`d17b75a`) | 6.2, 5.6, 5.7 | 5.7, 5.4, 5.4 | 2.0, 2.0, 1.9 |

The batch lookup gains about 1.9 µs, a quarter of execution. Prefetching only the sender's account had gained nothing before; it is one
lookup of three, and the other two needed a guess at the contract's keys. The guess is a prefix and a suffix around the sender's name or the
first argument, learned from the first call of each action in a block. The lookup never reads the disk, so a wrong guess is cheap.
`arcade` did not gain measurably (18.0 and 21.0 against 17.5 and 21.0), because battles dominate it.

Avoiding allocations is within the noise, although the allocator had 5% of the profile. It was kept.

Clearing only used pages was not timed by itself. In two profiles of a follower, `memset` went from 4.0% of the process to 0.6%, plus 2.2 to 2.5% for
checking that the other pages are still zero, which is about 0.3 µs less. It also leaves the untouched pages of an idle instance unallocated.
Write protection with a signal handler would remove the check, and was not built.

Not adopted: SHA-512 of eight signature challenges at once with AVX-512 (`dfa0f91`). It took the hash from 2.0% of `measure_signatures` to 1.5%, and
a signature in a batch of 1,000 from 2.38 to 2.41 µs, in one run each on a busy machine. That did not justify more of our own cryptography.

## The whole process

`scripts/measure-catch-up --rate 25000 --duration 30` on the same machine, three alternating runs, including the start of the process. The newer
build also has the new state tree and history.

| Build | 2 cores: transfers a second; µs of CPU each | 8 cores |
|---|---|---|
| `b1a3053` | 92,800, 78,200, 83,200; 17.9, 19.0, 18.4 | 163,000, 132,400, 146,800; 19.8, 24.3, 22.9 |
| `09b0f77` | 95,900, 93,300, 95,000; 16.7, 16.4, 15.8 | 147,400, 156,000, 142,200; 22.9, 21.6, 23.4 |

A live follower on a 2-core machine, at 20,000 transfers a second from one producer, used 18.8 and 22.0 µs at `6e8a57c` (the second under `perf`),
and 19.2 and 21.6 at `b1a3053`. Its producer used 51 and 61 against 46 and 45.

Neither target is met. On 8 cores the committing thread is busy for 4.8 µs per transfer and 83% of the time, and the batch lookup does not apply
there, because workers do the reads. It computes each block's root before it starts the next block; overlapping the two is the next step. On the live
follower, 14% of the time was the kernel providing new pages, in runs too short for memory to stop growing.
