# The cost of the HTTP API per transaction

## Problem

One node has to take 80,000 transactions a second with `wait=final`, which leaves the API a few microseconds for each.
Reads and simulations must not delay replay.

## Design

- **No waiter per transaction.** A map from id to channel would put one lock and one wake-up per transaction on the
  thread that finalizes blocks. Instead that thread swaps a pointer and broadcasts the block. The first waiting request
  builds an id index, and each request looks up its own ids. The map was not built, so there is no comparison.
- **No JSON tree.** The ABI decoder and the receipt writer append to the response buffer, and the request's base64 is
  borrowed from the body.
- **Separate threads** at nice 10, with bounded queues, for reads and for simulations. They use immutable states.

## Measurements

CPU time of the node's Tokio and API threads, from `/proc/*/schedstat`. One producer, release build, 60,000 accounts.
The 32-core machine had a load average near 60, so take the ratios and not the absolute values.

Batches of 1,000 `roll` over HTTP/1.1, 40,000 per run, the three forms in turn, four runs each:

| `receipts=` | µs per transaction | Response bytes | µs when resent after finality |
|---|---|---|---|
| `full` | 3.5, 4.4, 3.5, 3.5 | 522 | 18 to 23 |
| `brief` | 3.2, 2.5, 2.6, 2.6 | 180 | 16 to 30 |
| `none` | 2.3, 2.5, 2.7, 2.2 | 91 | 18 to 19 |

So 80,000 a second cost about 0.3 of a core, and brief receipts by themselves save about 0.9 µs and two thirds of the bytes.

`bench --workload transfer --rate 10000`, one run each:

| Requests | µs per transaction |
|---|---|
| 50 ms batches, HTTP/2 | 5.6 |
| 2 ms batches, HTTP/2 | 14 |
| Single transactions, HTTP/2 | 56 |
| Single transactions, HTTP/1.1 | 76 |

## Wrong guesses

- We expected JSON to dominate. In profiles of `bench`, the receipt writer and base64 each had 1% or less of these threads'
  samples. Thread wake-ups, `memmove` and the allocator had most of them. The batch size matters far more than the form
  of the receipt.
- A resent final transaction costs five to eight times as much as a new one, because its receipt comes from the history.
  At first those lookups shared the read queue without a bound of their own and held their request bodies meanwhile.
  By that arithmetic a flood of duplicates could queue over a minute of work, use up the body budget and get players
  refused. Now the body is released first, only `read_threads + 1` lookups are in the read queue, and a backlog beyond
  250,000 ids is refused.

## Reads

Single samples on the same node, with 580,000 transactions of history:

| Request | Time |
|---|---|
| Account with proof | 1.1 ms |
| 1,000 rows | 6 ms |
| Account history: a few entries; 1,000 entries | 1.5 ms; 35 ms |
| Block with 9,840 receipts (3.4 MB); the same with `receipts=none` | 32 ms; 13 ms |

## Admission and responses on two cores

One producer and one follower on 2-core machines, `transfer` sent to the producer, 20 s runs in three alternating
rounds. CPU is the whole producer's. At 30,000 a second, all changes together (`c776582` against `8a24b07`'s changes) took
it from 32.8, 34.8 and 32.2 µs per transfer to 27.2, 31.2 and 29.3, and p99 from 626, 898 and 623 ms to 632, 657 and 652.

For each change by itself, signatures were limited to AVX2, as on the slower hosts:

| Version | µs at 30,000 | p99 ms at 30,000 | Final per second at 40,000 |
|---|---|---|---|
| Everything | 34.9, 38.4, 34.6 | 683, 683, 675 | 40,000, 40,000, 40,000 |
| Without the pause that lets batches grow (`6cf1d13`) | 39.5, 39.7, 36.1 | 633, 603, 686 | |
| With admitted transactions charged to the budget (`1debf9d`, `8a24b07`) | 34.8, 33.2, 34.9 | 743, 665, 705 | 38,300, 32,000, 33,300 |
| With signatures on both workers (`29fcb4f`) | 36.1, 36.1, 35.0 | 914, 657, 729 | 39,900, 39,000, 40,000 |
| Without all three | 36.9, 37.4, 37.4 | 692, 864, 1,231 | |

The pause saves about 2.5 µs and costs about 40 ms of p99 at this load. Its first run was worse (35.6 against 33.3 µs, with IFMA):
larger batches were split across both workers. Keeping them on one thread has no gain beyond the noise in this table.
The budget counts elapsed time, so on a busy machine it limited valid traffic while a core was partly idle.

Three changes were not measured by themselves. Receipts are written as each block arrives, so a request with one slow
transaction keeps text instead of entries (`04d2662`). Selection hashes no names (`f3338a8`). Base64 and hex are vectorized
(`dc29b2e`); they had under 1% of the producer's samples.
