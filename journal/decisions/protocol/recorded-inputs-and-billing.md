# Recorded inputs and billing

## Problem

Game contracts want the time, random bytes and their own CPU use, and the operator wants to bill real CPU time. None of these
is a function of the chain's state, yet every node must reach the same root, on slow hardware and a day late.

The facts about other systems below come from a survey of their source code, proposals and issue trackers. None of them was
run for this entry.

## How other chains do it

| System | What it does | What we take | What we leave |
|---|---|---|---|
| Antelope Spring | The producer writes its wall-clock measurement into the receipt. Validators check it against limits but never against the work, and run without a deadline. Failed transactions stay out of blocks. Headers have no state root | A recorded bill; an allowance that decays over 172,800 half-second slots; ids with an expiry in place of sequence numbers | Wall time, which bills a player for a descheduled producer; unbounded trust in the bill; free failures, which need a second, node-local ledger; a 64-bit decay product |
| psibase | A transaction carries the return bytes of its subjective calls, and replay consumes that list exactly. The CPU clock is thread time, paused while modules load. The host puts no bounds on the values | The per-transaction log, committed apart from the id; exact consumption (R3); thread CPU time without compilation | Untyped, unchecked entries; randomness that the producer simply asserts |
| TRON | Decays usage like Spring, long with unchecked 64-bit products (TIP-833). Validators apply their own timeouts, so slow ones reject valid blocks | Wide intermediates with checked narrowing | Any clock in validation |
| Solana, NEAR | Count deterministic units. NEAR derives them from the module, not from the engine, and has keys confined to one contract | Engine-independent fuel, but as a bound on the bill; session keys | Units as the bill: the operator sells CPU time |
| Steem | Resource credits were not a validity rule, so a producer could ignore them | The opposite: R9 | |
| Aptos, Sui | Name two attacks on draws: a wrapper that aborts on a loss, and a budget that only a win fits in. Aptos answers the second with a deposit | Top-level draws only; `reserve_fuel` | Threshold seeds, which need a key ceremony per producer set |
| Internet Computer, WAX RNG | Answer a request from a later round, or from an oracle's unique signature | A VRF seed; pay first and settle on a later seed | A second transaction for every roll |
| CosmWasm | Has split over stack traces in errors and over a debug flag | Fixed error codes | |

## Options for the bill

| Option | Tracks real cost | Bounds a dishonest producer | Validator needs a deadline |
|---|---|---|---|
| Measured time alone | Yes | No | Yes, or it can hang |
| Fuel alone | Roughly | Yes | No |
| Measured time clamped to a fuel band (chosen) | Yes, inside the band | Within 16× | No |

Only the third was built; the other two fail a stated promise. Before the design, a 305 µs call on a shared core measured
6,603 µs at p99 by the monotonic clock and 401 µs by the thread CPU clock, which settled the choice of clock. That clock costs
745 ns a read, so the recorder skips it at interval checkpoints while `ceiling_us ≤ max_cpu_us`: no measurement could stop the
transaction there. Intervals of at most 10 µs [later moved](../node/leader-throughput.md) to the monotonic clock.

## What the first design missed

- **An endless loop could be free.** `max_cpu_us` 200,000 at the fastest rate permits 6.4 billion fuel, and the default bucket
  holds 0.96 billion. A fast loop would fit in no block, and every leader would run it again until it expired. The recorder now
  stops at `fuel_per_slot` once the band permits, and parameters are valid only if one refill covers the fuel that the highest
  `max_cpu_us` guarantees. Validators needed no new rule.
- **A full block could cancel a loss.** Leaving out a transaction after running it gives it a new draw in the next block. If a
  loss costs more fuel or bytes than a win, a player who fills the block keeps only wins. The builder now decides on the
  reservation and the largest possible receipt. `nearly_full_block_defers_wins_and_losses_alike` covers it.
- **A relay could raise a bill.** The id excludes signatures and fuel counts bytes, so appended signatures would cost the sender.
  Every signing key must now belong to the sender and be distinct.
- **The block id excludes the header signature**, but R1 checks it. A node must check that signature before it attaches a
  verdict to an id, or one peer could make a good block look invalid.
- **Compilation could outlast the deployment delay.** Four producers, throttled to half a core on a busy machine, got a 506 KiB module
  of float conversions and a call to it at its activation. They missed 11, 4 and 14 slots in three runs. With the leader deferring
  calls to code that it is still compiling, they missed 0, 1 and 0. A nested call, or a leader that compiles much faster than a
  quorum, can still delay a block.
