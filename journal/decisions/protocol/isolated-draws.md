# Draws that no player can cancel, and calls that stay owed

This supersedes "Calls after a draw" in `sponsors-and-deferred-calls.md` from protocol 3 on.

## Problem

Protocol 2 tried to keep each draw final by protecting it: no producer could stop a run within its reservation. That left three holes.
A protected run could outlast its view, which repeats every draw of the block. A contract that the game called before its draw
could use up a limit that only the losing path still needed. And a payout that failed was dropped for good, in a receipt that said `executed`.

`scripts/check-draws` plays each strategy against a fair coin. The cells are won / lost / cancelled, on one busy machine:

| Strategy | 11fe3a5, 4 producers | Protocol 2, 21 producers | Protocol 3, 21 producers |
|---|---|---|---|
| Control | 56 / 44 / 0 | 102 / 98 / 0 | 491 / 509 / 0 |
| A callee uses up the events | 58 / 0 / 42 | 109 / 0 / 91 | 502 / 498 / 0 |
| ... the inputs | 44 / 0 / 56 | 88 / 0 / 112 | 492 / 508 / 0 |
| ... `max_cpu_us`, after `reserve_fuel` | 52 / 3 / 43 | 92 / 32 / 75 | All 1,000 fail before the draw |
| A slow callee after a loss | 45 / 55 / 0, with a faster callee | 105 / 85 / 0; 10 without a draw, 4 lost views | 490 / 510 / 0 |
| A second transaction is slow after a loss | 19 / 11 / 0; 13 lost views | 115 / 115 / 0 | 119 / 111 / 0; no lost view |
| `invoke` in a function after a loss | 59 / 0 / 41 | Does not build | Does not build |

The script's first stall cost the released binary no view. Rust checks each raw pointer, so its loads used too much fuel to be protected.

## Shared limits

| Limit | Protocol 3 | Rejected |
|---|---|---|
| Events, their bytes, inputs | Start anew at the first draw | Halving them breaks games that pay 100 winners |
| Fuel | The first draw repeats the reservation | Adding only callees' fuel misses loops over the player's input |
| A second `reserve_fuel` | No effect after a draw | Its check let `max_cpu_us` select paths |
| The heap's last page | One page of growth extends the reservation | Covering all 32 pages needs 19M fuel of room for every draw, nearly the whole bucket of a small chain |
| The 32 pages | A draw needs half of the headroom | A larger limit after the draw changes every instance's reservation of memory |
| Storage quota | Judged as of the draw; a contract above it draws no more | Without the second half, a contract that draws has no quota |
| Room in the block | What precedes the draw, plus the largest rest | Twice the largest receipt fits in no 1 MiB block |

The quota was the hard choice. A full quota now stops all draws of a game, where it used to stop only those that stored more. That was
exactly the way to cancel a loss. The check runs at settlement, like the sponsor's, so it voids no speculative result: with one sponsor
and a draw in every transaction, 58 to 60 of 100 results still came from workers. Its cost for each draw, two lookups, was not measured.

The page of growth was first charged whenever it happened, which raises honest bills. Now only the fuel beyond the reservation is.

## A call as a transaction of its own

| Encoding | Verdict |
|---|---|
| An unsigned entry that a leader includes when it likes | Indexes and exports come free. But a player's next transaction can read the draw and move its tokens before the collection |
| An unsigned entry that must follow its parent | Batches, chunks, speculation and the scheduler all assume one entry for each run |
| **A receipt inside the parent's entry** (chosen) | The id is the parent's plus one byte, so lookup needs no index. Events stay where subscribers find them |

The price is that a first attempt has no bill of its own: the parent pays, also for a rejected call, which keeps overflows from being free.
Only a failure writes the owed record. A debtor cannot delete one, because a prize must not vanish; a call that can never succeed stays.

The property test of honest blocks found a real fault. A producer ended a call as `time_exceeded`, the quota then failed the whole transaction, and
the failure dropped the calls' receipts, so replay did not know of the stop. The quota is now checked before the first call too.

## `invoke` after a draw

A type that `invoke` needs and a draw consumes would break every released contract. A validity rule would refuse interpreters, which read
an empty result correctly. The commands therefore follow the built module's control flow, which replaced a macro that saw one function's tokens.

## Seeds after `chain resume`

The seed depends on the epoch, the view and the parent's seed, and versions 1 and 2 cannot change that. Simplex needs a nullification
for every skipped view, so views cannot jump. Resumed producers therefore nullify 64 to 319 views at once, by the clock. Protocol 3
adds the slot to the VRF input after such a gap, which makes a repetition impossible. Adding it always would let each leader choose among seeds.

## Sponsors

A sponsored bill collected the player's debts from anywhere: 62,698 µs for a roll of 29. Each sponsor now has its own debt for each player.
One debt on the sponsor's account would let one player block all others. Charging it at once would exceed `max_cpu_us`.
The remaining weakness is that each pair of a sponsor and a player can leave one transaction's resources unpaid, where each account could before.
