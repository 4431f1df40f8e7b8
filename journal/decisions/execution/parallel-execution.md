# Parallel execution

[dependency-graph.md](dependency-graph.md) has replaced these designs.

## Problem

One thread executes every transaction of a block. An `arcade` transaction takes 17 to 20 µs there, so that thread caps a node near
50,000 a second however many cores it has. More than half of the time is the 10% of transactions that are battles. Traffic is
Zipf, so one player sends 9% of it, and results must equal serial order.

## First design

Execution has two phases. Running the action reads and writes rows. Settling applies the storage quota and charges the sender's
window. Settlement is always serial, so those two counters cause no conflict.

The calling thread walks the batch in order. Workers run later actions on the block's live state and note each key's version. The
calling thread takes a result whose versions are current and otherwise runs the action itself, through the same function. Workers
are not joined, so a pool that is busy with signatures only makes execution serial. The options differ only in when a worker may start a transaction:

| Option | A transaction may start | Commit |
|---|---|---|
| Optimistic | Within 32 of the calling thread, and after its sender's previous one | `dc7e034` |
| Optimistic, heavy actions only | The same, if it is expected to use 300,000 fuel | `2f31d1d` |
| Recorded dependencies | Within 128, and after the last writer of anything that it read on the producer | `6854b56` |

Recorded dependencies are hints: reads are still validated, so a lying producer only costs time.

## Measurements

`cargo run --release -p meterchain-chain --example execution_cost -- MIX 8 WORKERS`, on 8 virtual cores of an otherwise idle AMD
EPYC machine; 60,000 accounts, chunks of 500, no signature checks. Figures are µs per transaction: the median wall time of three
runs with its range, and the median CPU time of replay over all threads. Every block was replayed to the builder's root. Parallel rows have 4 workers.

| Mix | Option | Build | Replay | Replay CPU |
|---|---|---|---|---|
| `arcade` | Serial | 16.9 (16.0–19.8) | 14.4 (12.8–17.3) | 14.4 |
| | Optimistic | 10.5 (10.5–11.5) | 10.1 (9.4–10.4) | 39.9 |
| | Heavy actions only | 14.2 (13.3–14.8) | 10.4 (10.4–10.7) | 39.9 |
| | Recorded, heavy actions only | 13.0 (12.9–14.5) | 9.6 (9.6–10.6) | 36.4 |
| `battle` | Serial | 87.9 (85.6–88.6) | 80.6 (80.5–110.7) | 80.6 |
| | Optimistic | 37.3 (32.6–37.9) | 32.3 (31.1–43.5) | 139.0 |
| | Recorded | 41.3 (36.4–44.7) | 31.9 (31.3–32.3) | 144.7 |
| `transfer` | Serial | 6.8 (6.8–7.0) | 5.5 (5.4–5.9) | 5.5 |
| | Optimistic | 6.2 (5.9–6.6) | 5.7 (5.4–6.2) | 21.0 |
| | Recorded | 8.2 (7.8–9.4) | 5.8 (4.8–7.3) | 29.8 |
| `hot_boss` | Serial | 7.1 (6.8–8.4) | 5.5 (5.4–6.3) | 5.5 |
| | Optimistic | 7.8 (7.4–8.5) | 6.3 (5.9–7.1) | 9.1 |
| | Recorded | 8.2 (8.1–8.2) | 5.3 (5.2–5.5) | 5.3 |

- Light actions gain nothing and cost four times the CPU. In a profile, the calling thread's time moves from the engine to version
  checks and to freeing other threads' memory.
- A wrong guess: handing over only the battles would keep the gain and save CPU. It saved none and built more slowly.
- With heavy actions only, a lookahead of 16, 32 and 64 replayed `arcade` in 12.2, 10.4 and 12.0 µs. Seven workers replayed `battle` more
  slowly than four: 48 against 37 µs.
- Recorded dependencies win clearly only on one hot row, where they amount to serial execution. They cannot help the builder and
  would add a field to every entry, so they were removed.

## First decision

Optimistic execution of the whole batch, when the pool has at least 8 threads and the batch's heavy actions use 25 million fuel.
Everything else is serial. The replayer reads the fuel from the receipts, and the builder estimates it from the block's earlier
batches. A second series, at `f90bbe3`:

| Mix | Workers | Build | Replay | Replay CPU |
|---|---|---|---|---|
| `arcade` | 0 | 20.5 (16.7–22.0) | 16.9 (14.1–18.7) | 16.9 |
| | 2 | 13.4 (11.4–13.9) | 10.4 (9.3–11.4) | 29.3 |
| | 4 (default) | 11.4 (11.2–11.9) | 9.6 (9.5–10.0) | 38.6 |
| `battle` | 0 | 90.8 (84.0–92.7) | 106.5 (91.5–113.8) | 106.5 |
| | 4 | 41.9 (40.2–47.4) | 35.2 (35.0–41.8) | 147.7 |
| `transfer` | 4, unused | 7.7 (7.6–8.2) | 5.6 (5.4–5.9) | 5.6 |
| `hot_boss` | 4, unused | 7.4 (7.4–7.7) | 5.4 (5.1–6.3) | 5.4 |

With the version check removed, all three tests in `crates/chain/tests/chain/parallel.rs` failed.

## Second design: a smaller serial part

With four workers the calling thread still took 9 to 11 µs per `arcade` transaction, and 21 producers with 8 cores stopped at 45,000
a second. That thread repeated each sender check, settled every transaction, hashed every key again under a contended lock, and ran
each invalidated battle while the workers idled. `eaaf46d` changes three things:

- The block's state is an insert-only hash trie with a write log, both lock-free. A run names its keys by index, so validating a read
  is one load and committing a write is an append and a store. A descheduled worker holds nothing that the committer needs.
- A worker runs the whole transaction, with the sender's account among its reads. It has to wait for the sender's previous
  transaction anyway. Only a transaction that changes a storage counter is settled at its turn.
- Heavy transactions have their own queue with priority. A worker notices a stale read at its next fuel checkpoint and restarts.
  The same checkpoint is a heartbeat, which replaces the estimate of how long to wait for a worker.

The same command on an 8-core Zen 5 guest, three alternating runs. Figures are µs of wall time per transaction.

| Mix | Version | Build | Replay | Replay CPU, median |
|---|---|---|---|---|
| `arcade` | First, serial | 19.3, 20.4, 16.8 | 17.5, 18.3, 14.5 | 17.5 |
| | Second, serial | 17.3, 16.0, 13.7 | 17.3, 16.1, 13.6 | 16.1 |
| | First, 4 workers | 11.3, 10.5, 9.9 | 10.1, 8.7, 8.8 | 41 |
| | Second, 4 workers | 6.6, 6.3, 7.2 | 6.4, 6.2, 7.0 | 29 |
| `battle` | First, 4 workers | 53, 33, 45 | 38, 47, 31 | 168 |
| | Second, 4 workers | 27, 34, 32 | 28, 32, 32 | 155 |
| `transfer` | First, workers unused | 5.8, 6.3, 5.8 | 5.9, 6.2, 5.8 | 5.9 |
| | Second, serial | 6.0, 5.7, 5.8 | 6.1, 6.3, 6.2 | 6.2 |
| | Second, 4 workers | 3.6, 3.5, 3.1 | 3.9, 3.7, 3.6 | 15.7 |
| `hot_boss` | First, workers unused | 6.4, 7.2, 6.8 | 6.1, 6.4, 6.2 | 6.2 |
| | Second, 4 workers | 6.9, 6.0, 6.4 | 6.5, 5.8, 5.7 | 7.9 |

Serial execution did not measurably change. Single settings of the second design, on `arcade`:

| Setting | Replay | Replay CPU |
|---|---|---|
| Default | 6.0, 6.3, 5.7 | 26–27 |
| No restarts by workers | 8.0, 7.5, 6.7 | 31–36 |
| Light lookahead of 12; of 48, instead of 24 | 5.9, 6.2, 6.2; 6.8, 5.8, 6.2 | 26–30 |
| Heavy lookahead of 4; of 16, instead of 8 | 7.0, 6.3, 5.9; 6.7, 6.9, 5.6 | 24–31 |
| 1; 2; 3; 6 workers (two runs each) | 10.3, 11.7; 7.8, 6.9; 7.4, 6.3; 6.5, 5.4 | 21; 20; 24; 34 |

So restarts give 1.5 µs of the gain and the other two changes, which were not separated, 1.3 µs. Five threads sharing 16 µs of work
bound the time at 3.2 µs. The rest is the busiest player's chain of transactions, repeated runs and cache misses between cores.
Recorded dependencies were not rebuilt on this design. They could save the repeated runs, but only in replay.

Two workers give most of the gain for little extra CPU time. Since `65c248f`, machines with four cores therefore speculate too, and a
batch of light transactions gets at most two workers. Searching the heavy queue only every fourth transaction gained nothing and was removed.

With the sender's account left out of validation, only `account_changes_within_a_batch_invalidate_speculative_results` failed.

Whole nodes, alternating `a90b6c4` with `dcaf4de`, which also starts blocks earlier and hashes the state faster. The first two rows
are 18 s runs on one 8-core producer with a raised block budget.

| Load | Before | After |
|---|---|---|
| 65,000 `arcade` a second | Fell behind and refused 9 to 15% | p99 1,265, 1,118, 775 ms |
| 80,000 transfers a second | Fell behind; p50 8.9, 7.0, 4.7 s | p99 825, 827, 708 ms |
| `scripts/measure-catch-up`, 8 cores, thousand transfers a second | 111, 120, 116 | 149, 162, 162 |
| The same on 4 cores | 112, 127, 119 | 143, 144, 153 |

## Spacing each sender's transactions

In a whole node at 60,000 `arcade` a second, workers polled for 8.5 µs per transaction. The mempool's fair selection puts the busiest
senders' transactions together at the end of a batch, which the example's random order never does. The leader now spaces each
sender's transactions evenly over a batch, unless the batch might fill the block and its order is therefore a priority.

| Measurement | Selection order | Spaced |
|---|---|---|
| Executing thread, µs; both nodes at once on 32 cores with 8 workers and 60,000 a second each | 9.2, 9.4, 8.8 | 8.2, 8.5, 8.2 |
| Whole process in those runs, µs | 50.1, 53.5, 48.2 | 45.0, 49.5, 45.2 |
| p99 at 65,000 a second on an 8-core machine, alternating | 831 ms, 2,756 ms, fell behind | 739 ms, 1,325 ms, fell behind |

The three pairs of the last row lost 0.02, 1.2 and 2 to 2.8 cores to steal time, and the first had no difference in CPU time.
Validators replay the same order and should gain too, which was not measured.
