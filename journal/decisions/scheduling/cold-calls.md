# Keeping the disk's queue full in a drop

None of this is in the code. It is in the commit "Try to keep the disk's queue full in a drop", and the next one reverts it.

## Problem

[A drop collapsed the chain](../../bugs/open/drop-collapses-the-chain.md) while processors and disks had room.

## Method

Two producers and the generators shared three cores of a busy machine. The state had 500,000 accounts and 20 million items, with a cache of 24 MB. A patch gave each node's page reads a disk of 3,000 IOPS
with a latency of 0.4 ms. Random accounts opened `arcade` packs of ten items, beside 20 regular players who sent 40 calls a second. Each figure is from one run of a debug build with optimization.

## Result

With 500 packs a second. Each row includes those above it.

| Change | Packs, p50 | p99 | Of 600 regular calls, refused |
|---|---|---|---|
| None. The chain executed about 220 calls a second, and the disk was a third busy | 12.2 s | 22 s | 253 |
| A parked call gets dry runs until one finds all its pages | 1.9 s | 9 s | 82 |
| Admission overlaps the reads of accounts, in a task of its own | 0.6 s | 4.9 s | 99 |
| A replay's waits do not make the action slow | 1.3 s | 3.0 s | 0 |
| A call of an action that mostly waits starts with a dry run | 0.8 s | 4.0 s | 0 |

The last change lowered the leader's time for a block from about 260 ms to 70 ms, and the regular players had a p99 of 654 ms. The differences between the last three rows' latencies are within the noise of this machine.

With 1,500 packs a second, the chain executed about 600, and the disk was two thirds busy. The pool's window refused 446 of the regular calls. The others had a p50 of 501 ms, and a p99 of 8 s, because the
small cache evicted their pages.

## What failed

| Attempt | Result |
|---|---|
| Dry runs before real ones | Empty blocks. The loaded calls now go first |
| We first blamed only the leader's reads after a draw | With those gone, replays alone still moved the action to the heavy lane |

## Draws

A dry run uses other random bytes, and only precedes a real run or follows one that ended before its draw. So no outcome decides when a call runs.
