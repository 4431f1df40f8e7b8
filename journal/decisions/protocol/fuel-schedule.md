# Calibrating fuel

## Problem

A bill is measured time, clamped to a band around the fuel count whose edges are at most 16 times apart. Ordinary
actions should measure near the middle, so that faster and slower producers are rarely clamped.

## Method

One unit is one simple instruction. `local.get` and constants are not free: a loop that only rotates 500 locals would
otherwise do 500 moves for nothing. Compiled Rust then runs 11,000 to 22,000 fuel per µs. The first guess for the band,
1,000 to 16,000, would have put computation at the floor, so the default is 2,000 to 32,000, with its geometric middle at
8,000.

`calibrate_fuel` builds 30 blocks of the `arcade` workload over 60,000 in-memory accounts and reads the receipts. One run
per version, on a shared, busy AMD EPYC guest:

| Action | Fresh instances: fuel | µs | fuel/µs | Reused instances: fuel | µs | fuel/µs | At the ceiling |
|---|---|---|---|---|---|---|---|
| `roll` | 74,211 | 12.2 | 6,102 | 57,312 | 8.5 | 6,784 | 0.6% |
| `transfer` | 81,335 | 14.1 | 5,779 | 64,635 | 10.7 | 6,066 | 0.7% |
| `raid` | 85,395 | 12.9 | 6,600 | 68,494 | 9.3 | 7,368 | 0.6% |
| `open_pack` | 128,749 | 26.7 | 4,827 | 111,554 | 23.8 | 4,687 | 1.3% |
| `battle` | 1,371,426 | 115.4 | 11,881 | 1,354,126 | 119.4 | 11,345 | 0.0% |
| Workload | 208,394 | 23.3 | 8,929 | 191,475 | 20.5 | 9,354 | 0.6% |

No bill was at the floor. With reuse, entering a one-page contract went from 32,000 to 16,000 fuel, a host call from 300
to 200, and a grown page from 100,000 to 200,000. The engine now takes under 2 µs of a `roll`; the rest is spent in the
chain's state access, clocks and hashing.

A battle round with 8 units a squad took 0.6 µs, below the 1 µs that the workload specifies, so squads have 11 units
(0.9 µs). The `baseline` tag predates that change, and its workload is about 3.5 µs per transaction lighter.

## Module limits

`cargo bench -p meterchain-vm --bench compilation` builds large valid modules of 11 expensive shapes. With the first
instrumenter, validation took at most 11 ms. The slowest compilations were 3.1 s (float conversions) and 2.1 s (28 KB of
loops with 500 locals), against 58 ms for arcade. The second case is why a size limit is not enough and control flow
complexity has its own limit. After tuning, on a busier machine, those two took 3.6 and 3.1 s, and the process peaked at
315 MiB.

## Bounding deployments

At first, code counted against no quota and a deployer could submit a 3.6 s compilation in every block. Options:

- Fuel for compilation. At 9,000 fuel per µs, arcade's 58 ms are 520 million fuel, above the 400 million that the largest
  transaction is guaranteed. A price at which the largest module still fits would cover about 1% of its cost.
- A charge to the allowance outside the bill. Usage would no longer follow from the bills in receipts.
- Chosen: a minimum interval between a contract's deployments, proportional to an estimate fitted to the two worst shapes.
  Arcade waits 5 slots and the 11 expensive shapes 74 to 90. In one run, compilation took at most 6.8% of the interval.

Modules now count against the storage quota. A full version list drops its oldest entry, because refusing would make a
contract impossible to fix, and a call decodes only the end of the list.

## Scans over removed rows

`get_next_key` costs 30,000 fuel, about 3 µs, but visited every key removed since the last compaction. One block's fuel
removes about 50,000 rows or pays for 19,000 scans. `cargo run -p meterchain-storage --example scan_cost` scans over 50,000
removed keys (one run, development profile, busy machine):

| Removed keys | Each scan before | First scan after | Later scans after |
|---|---|---|---|
| Not yet checkpointed | 29 ms | 56 ms | 4.3 µs |
| Checkpointed | 15 ms | 13 ms | 2.2 µs |

By extrapolation, one valid block could take over four minutes to replay. A price per skipped key is impossible, because
checkpoints and compaction differ between nodes. Each state now caches the ranges that scans found empty, and a child
inherits them, split at its inserted keys. A cache for each block would have repeated the first scan in every block.

## Known underpricing

This list is that of protocol version 1. [Bounding real time](../scheduling/real-time-bounds.md) has the worst cases and the changes of version 2.

- Compilation is limited for each deployer, not for the chain. Deployment needs the operator's permission.
- One scan can skip all uncompacted removed keys of a contract. That repeats after a restart, or after 65,536 distinct
  ranges have cleared the cache.
- Calls that rotate through more contracts than a thread keeps instances of pay for a reset but cost a new mapping:
  about 50 µs for each page that they fill.
- Row prices were fitted to state in memory. A read from disk takes longer and is clamped at the ceiling.
- The prices of `get_next_key`, `get_block_seed`, `call_contract` and system actions are estimates.
