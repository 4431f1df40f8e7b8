# Where a producer's CPU time goes

**Question.** What keeps 7 cores from 130,000 `arcade` transactions a second, 14 from 250,000, and 2 from 45,000?

**Answer.** A transaction costs about 55 µs of CPU, and no item but the contract's own code is above a tenth of that. Those targets allow 54, 56 and 44 µs with every core busy all the time.
A leader's wall time fell by a quarter [where cores are idle](../decisions/node/worker-pool.md), but the capacity did not rise.

## The profile

`perf record -F 3000` of one of 2 producers with 7 cores, at 89b9b43d; 40,000 a second for 15 s from a new chain, 200,000 accounts, a Zen 5 guest that was also compiling. One run, in µs for each transaction.

| Threads | µs | Largest parts |
|---|---|---|
| Workers | 33.6 | Contract code 9.3; switching and waking threads 4.2; zeroing pages 2.2; the versioned map 1.9; tree lookups and updates 2; SHA-256 1.3; allocation 1.4; signatures 1 |
| Ledger | 7.0 | Contract code 1.3; waiting for results 0.5; zeroing pages 0.5; SHA-256 0.3 |
| Packer | 6.6 | Zstandard 1; copies 0.8; zeroing pages 0.7; the rest is decoding, masking and checking |
| API connections | 5.3 | The kernel 1.4; watchers 1 |
| Admission | 4.8 | Signatures 1.7 |
| Network and consensus | 4.6 | The kernel 1.6 |
| Signatures; committer; final blocks; freeing states | 1.3; 1.3; 0.9; 0.8 | The committer's is mostly zeroing the page cache |

On 8-core machines without AVX-512, signatures were about 16% of a producer's samples, in place of about 6% here.

**Zeroing pages took 5 µs while the heap grew,** to 2.2 GB within 20 s at 70,000 a second, and the leader was about 15% slower meanwhile in that run. A background thread now writes to the next empty chunks of the heap,
at most 96 MiB, while the process uses more than two cores. That halved the workers' share, from 2.2 to 1.1 µs, in one profile each. On a machine whose memory stays with the guest it changed nothing:
the leader took 5.8, 5.9 and 5.6 µs with it and 5.9, 5.9 and 6.2 without. Its gain on other machines is not measured.

## Capacity

89b9b43d and 012c42f8, which also has the features in between, ran alternately on a quiet 32-core guest. The host withheld cores in the first run of 012c42f8.
Cells are thousands a second. The live runs offer more than the capacity, for 7 to 10 s, so their p99 is *refused*.

| Run | 89b9b43d | 012c42f8 | Target |
|---|---|---|---|
| 7 producers × 2 cores, offered 36 | 33.4, 33.2, 32.6 | 25.0, 30.6, 30.2 | 45 |
| 4 × 7, offered 110 | 87, 98, 99 | 95, 96, 95 | 130 |
| 2 × 14, offered 170 | 155, 141, 165 | 114, 153, 162 | 250 |
| Catch-up on 8 cores | 212, 200, 203 | 165, 186, 199 | 220 |
| Catch-up on 16 cores | 217, 204, 200 | 208, 213, 237 | 320 |
| `verify` on 8 cores | 190, 192, 179 | 174, 185, 183 | 220 |
| CPU on 4 × 7, µs | 61, 60, 59 | 58, 57, 58 | |

**Two cores became 8% slower, and 4% of that remains.** 012c42f8 polled, bound its threads and faulted pages in early there too. 1e3364fa does not, and ran alternately
with 89b9b43d on another such machine. The rest was not divided between the pool and the new features.

| Run | 89b9b43d | 1e3364fa |
|---|---|---|
| 7 × 2, offered 36 for 6 s, thousands a second | 28.6, 30.9, 31.3 | 27.7, 29.7, 30.0 |
| 21 producers and 4 followers on the 32 cores, 4,000 a second for 15 s: p50; p99 in ms | 292–295; 536–539 | 294–297; 538–541 |
| An idle follower with 2,000 accounts, resident MiB | 49 | 53 |

2 producers with 7 cores held 100,000 a second for 6 s in five of six runs, with a p99 of 647 to 685 ms. Minting 100,000 rows a second for 12 s on 4 × 7 cores had a p99 of 513, 510 and 512 ms, with the state in memory.

## The roofline

| Bound | µs | A second |
|---|---|---|
| 2 cores, all busy, at 47 to 52 µs | | 38,000 to 43,000 |
| 7 cores, all busy, at 55 to 58 µs | | 121,000 to 127,000 |
| A leader on 7 cores, which executes for about 330 ms of a slot | 5.8 to 6.2 | 106,000 to 114,000 |
| The longest path of the graph, on any number of cores | 2.6 | 254,000 for a leader; 385,000 in catch-up, before the root |
| Catch-up on 8 cores, all busy, at 30 to 35 µs | | 229,000 to 267,000 |

**Why a run collapses near the capacity.** A backlog makes each executed transaction dearer, since refused and returned ones cost admission, forwarding and receipts too. In collapsed runs, API and network threads took 14 to 26 µs
for each executed transaction instead of 8, and the leader 11 to 14 µs of wall time instead of 7. Here other programs began those collapses. The one that was [unexplained](../decisions/node/parallel-selection.md#what-limits-a-node-now) was not reproduced on a quiet machine.

## What remains

- The packer could decode, mask and check each chunk on one thread, for an estimated 2 µs.
- Bills still rise with the threads. Scans, and a leader's calls after a draw, are still serial.
- A block is still stored in one piece, at 0.9 µs for each entry, and an account list in CSV is still read whole.
