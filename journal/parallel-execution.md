# Parallel execution

## Problem

One thread executes every transaction of a block. An `arcade` transaction takes 17 to 20 µs there, so that thread caps a node near
50,000 a second however many cores it has. More than half of the time is the 10% of transactions that are battles. Traffic is
Zipf, so one player sends 9% of it, and results must equal serial order.

## Design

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

## Decision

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
