# No time stop after a draw, and one limit before it

This supersedes the limits after a draw in [real-time-account](real-time-account.md), and the protection of reservations in
[isolated-draws](../protocol/isolated-draws.md).

## Problem

A leader ended a slow run after its draw as `time_exceeded`, or abandoned it. A player who makes only the losing path slow so cancels
losses. A probe that computes each flip's draw in every view found 11 of 11 losses ended with 380 million dependent loads, and 13 of 14 with
40 reads of 50 ms. Three releases had added exemptions for one stall, for disk waits, for resource charges and for CPU limits, and requests for a longer
view. Each moved the leak, and the requests slowed every failover.

Removing the stops alone is worse. In a prototype, one player's flip then stopped finality for 13 to 15 s.

## Decision

1. **No clock ends an action that has drawn and is within its reservation**, on any protocol version. Only a nullified view does. From version 5 on, such a stop is invalid.
2. **Version 5 checks one number before the draw:** the reservation must be within the contract's draw limit, by default 16 million fuel.
3. **Debts change what a leader plans, and never end a run.** After one overrun, it assumes 32 ns per unit of fuel for that contract instead of 2.

## Options

| Question | Choice | Rejected |
|---|---|---|
| Which limits? | Fuel alone, low enough for its slowest use | The first plan was 64 million fuel, 5 million above 8 pages, and 512 cold keys. A run reaches key 513 or grows to page 9 *after* its draw, so those limits cancel the outcomes that reach them. A game that reserves correctly for a count that the player chooses would leak at 513 |
| Could fuel price keys and memory after a draw? | No | A price from the first key triples the fuel of a `roll` and breaks existing reservations. A price from a threshold makes a reservation that is linear in the count too small, which is the same leak |
| Could a contract declare its keys? | Not built | It would allow 64 million for computation, for a new host function and a second promise that a game can get wrong. The operator's action covers that case |
| Why 16 million? | 2,580 reads of 0.2 ms, or loads of 32 ns, take 0.52 s. Voters repeat the run, so a block is at most about a second late | 64 million allows 10,300 reads |
| Modules | 640 KiB for the calls after a draw | Loading takes no fuel. This limit can be reached after the draw, but only fails a call, which stays owed |
| An action beyond its reservation | A clock can still end it, and in version 5 the limit does | Letting it run makes the reservation meaningless: a contract that reserves 1,000 could hold a light batch for seconds, and no plan could foresee it. The stop gives a player nothing, since `max_cpu_us` ends the same run. Failing it exactly at the reservation would cancel the losses of honest players too |
| Calls after a draw | A clock can still end them, but the action's own time no longer counts against them | They can be the player's code, and ending one leaves the draw standing. Counting them in a game's debt would let any player hold back that game's draws |
| Genesis contracts | No limit, like those from earlier versions | A new genesis field would change each file and the chain id's encoding, and `arcade` would lose its long battles by default. The operator chose that code |
| The limit's place in state | A key of its own | The contract record is parsed from its end on every call, and only draws need the limit |
| What does a debt do? | It makes the leader plan for the slowest code | Postponing all of a contract's draws at a share of 0.25% would stop a game for minutes after one slow moment. Planned as slow, a `roll` still fits anywhere |
| The share of one contract | 0.25% | 5% meets the bound on finality, but a late block delays two slots of transactions, which the other players' p99 shows above 0.5% |

## What failed

- Treating every draw over half a slot as a stall put contracts in debt whose runs were within the leader's plan, and let other calls of them expire.
  A stall is now a run over its plan, or one that makes any block a quarter of a slot late.
- Withdrawing all trust from a contract in debt also held back its calls without a draw. It now only shortens the time for draws.
- With one debt for a contract, a game that read 520 rows of 0.2 ms after a loss was held back like an attacker: 2 of 12 flips expired, although no block was late.
  A contract whose stalls fit in a block now keeps drawing at the start of a slot.
- The common debt first exempted the light runs of proven actions. A review by reading showed that some cheap calls prove any action, so a group had no common bound: 50 contracts stalled 50 blocks in a row. The exemption now ends at a higher debt.
- A leader's workers could not cancel a run that had drawn and taken 16 ms. With no other stop, an obsolete run could occupy a worker for half a second that no debt counted.
- The first tests of the debts advanced the clock at each reading. Every run then passed the light limit before its draw, so they never reached the light lane. They now advance it with the fuel.
- Counting cold keys at the minimum disk's speed, to protect voters from a leader's caches, was dropped before it was built. See [leader-only-caches](../../bugs/fixed/draws/leader-only-caches.md).

## Measurements

Four producers shared four cores, on a machine whose load average was 22 to 61 on 32 cores. The build was the test profile, and each figure is from one run.
"Lost" counts the views that were lost with a losing and with a winning draw. The earlier figures are from the study that preceded this change.

| The losing path | Before | Now: wins, losses | Lost | Largest finality gap |
|---|---|---|---|---|
| 380 million loads | 11 of 11 losses ended | Refused before the draw | | |
| 13.8 million loads, near the largest accepted size | | 12, 12 | 0, 0 | 0.64 s |
| 40 reads of 50 ms | 13 of 14 losses ended | 10, 14; again 8, 16 | 1, 0; again 2, 1 | 2.95 s |
| The same on protocol version 4 | | 7, 17 | 0, 0 | 2.6 s |
| 520 reads of 0.2 ms | | 9, 9 | 0, 0 | 0.64 s |
| 400 reads of 50 ms | Not run | 4, 0, and 1 without a receipt | 3, 0 | 20.7 s |
| 15 million fuel of arithmetic, at 0.04 cores; 380 million are refused | No leak | 47, 50; again 99, 101 | 0, 0 | 0.87 s |
| A later call of 380 million fuel, at 0.04 cores | 3, 0 lost | 17, 24; again 54, 38 | 1, 0; again 1, 0 | 3.6 s |
| A later call of 20 million loads, at 0.1 cores | 7, 0 lost | 38, 28 | 0, 0 | 4.8 s |
| 380 million loads, with a raised limit | 11 of 11 losses ended | 0, 1. The debt then held back 5 flips | 1, 0 | 15.3 s |
| 13.8 million loads, at 0.5 cores | | 7, 7 | 1, 0 | 4.1 s |
| 13.8 million loads, at 0.1 cores | 12, 1 lost, with 20 million | 2, 0, and 4 without a receipt | 4, 3 | 76 s |

The probe counts a view as lost whether or not its leader ran the flip. In the two that were traced, with slow reads and with the raised limit, the leader had not started its block, because it was still replaying a slow one.
Two rows are far below the minimum hardware, and are not fair, because a loss outlasts the view's timeout. 400 reads take 20 s. In the last row, a losing run took 31 s, which is over 200 ns of CPU time for each load. The devnet's throttle
stops a process every 2 ms, which probably empties its caches.

| Beside 500 transactions a second | Others' p99 | Control |
|---|---|---|
| A draw with 16 million fuel of loads in 2 MiB, four times a second for 30 s. One ran, and 115 expired | 618 ms | 531 ms |
| A draw, then 24 large contracts, every 2 s | 535 ms | 538 ms |
| One sender's flood of long battles | 573 ms | 534 ms |

In simulated time at 32 ns per unit of fuel, one contract that is called in every block makes at most 4 of 1,200 blocks late, each by under 1.13 s,
and 50 contracts together delay blocks by under 30 s in ten minutes (`crates/mempool/tests/mempool/slow_draws.rs`).
`scripts/check-draws` found no cancelled draw and no lost view in 1,560 flips that drew.

## Size

| File | Lines before | Lines after | Constants before | Constants after |
|---|---|---|---|---|
| `metering/watchdog.rs`, and now `time_limit.rs` | 560 | 511 | 13 | 5 |
| `metering/recorder.rs` | 255 | 245 | 3 | 3 |
| `leader/cost/slow_draws.rs` and `cpu_limit.rs`, now `stall_debts.rs` | 266 | 139 | 5, and 4 rates and limits | 5, and 12 rates and limits |
| `leader/scheduler/{mod,limits,batch}.rs` | 868 | 846 | 20 | 19 |
| All | 1,949 | 1,741 | 45 | 44 |

The watchdog shrank less than expected, because most of it measures a run and limits it before its draw. No remaining constant decides whether a draw within its reservation stands.
The draw limit added about 170 lines and 2 constants.

## What remains

- A contract without a limit can stall a block for as long as 400 million fuel take, and its simulation takes as long. A block that outlasts the view's timeout of 20 s loses its draws.
- A contract's first stall is not prevented, and its large reservations then wait for up to ten minutes, also those of honest players.
- A leader does not see its voters' caches, so calls without a draw that read rows which only it has cached make its block late, and no debt rations that.
- A group of 16 or more contracts can keep the common debt exceeded, and so hold back every reservation above 8 million fuel. One block can hold stalls of several of them.
- **The limit assumes one read for each key, which deep keys break.** With 71 MB of rows in 600 chains of 736 keys and cold caches, a reservation of 4 million fuel made a voter
  read 7,592 pages, and one of 1.9 million, which no plan holds back, 4,014. That is 3.0 and 1.6 s for leader and voters at 0.2 ms a read; the default limit extrapolates to 12 s.
  A budget for path nodes after the draw would bound it, but players can deepen the keys of some games, and so reach it only after a loss.
