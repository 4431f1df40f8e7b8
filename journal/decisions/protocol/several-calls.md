# Several calls in one transaction

## Problem

A purchase with another contract's token was two transactions, `approve` and then the purchase. If the second failed, the approval stayed. A studio
could only avoid that with one more contract for each combination, whose callees see that contract as their caller.

## The format

| Option | Result |
|---|---|
| `Transaction.calls: Vec<Call>` | Not built. It costs each single call an allocation, and changes every reader of `contract`, `action` and `args` |
| A system action that holds the calls | Not built. The mempool, feeds, history, session keys and sponsors would all see `system`, and each would have to decode its arguments |
| **The transaction's own fields are the last call, and `leading_calls` has the others** (chosen) | A single call has the same bytes and no allocation. The code for draws, reservations and owed calls reads the only call that may draw, unchanged |

The cost of this choice is that code which forgets the leading calls still compiles. Every user of `contract` was therefore reviewed: pauses, fingerprints,
scopes, sponsors, history postings, feed filters, the executor's key prediction and the leader's cost estimates.

`system` is not allowed among several calls. A change of keys or code in the middle would change the authorization or the fingerprint of a later call.

## Draws

A later call could fail after a loss, so a leading call's draw fails as `draw_before_last_call`, before it takes any random byte. The subtler
case is a leading call that uses up a shared limit (fuel, events, inputs or time), so that only a win fits. Leading calls run in the same meter and count as work
before the draw, so the draw renews the same limits as after a callee. `leading_calls_cannot_leave_only_enough_of_a_limit_for_a_win` tries 80 values of `max_cpu_us` for each of three such calls.

`reserve_fuel` does nothing in a leading call. A contract may reserve before it knows whether it will draw, so failing would exclude such actions, and keeping the
reservation would let one contract set another's limit.

## What went wrong

- **Replay did not check the new fields of a receipt.** It compared receipts field by field, so a producer could change a leading call's return value or the index of the failed
  call. `producer_cannot_change_a_result_or_the_failed_call` found it. The comparison now destructures the receipt, so a new field without a check does not compile.
- Settlement cleared `failed_call_index` when it dropped a failed run's output.
- The leader remembers the cost of an action. Under the last call's name, heavy leading calls would have raised the estimate for every player of that action. The key now
  includes a hash of the leading calls' names.
- The TypeScript client caches a limit for each action, which says nothing about a combination. It simulates each transaction of several calls.

## Measurements

`account_costs`, on one thread of a busy machine, three runs. Each call is `arcade.transfer`.

| Calls | Build, µs | Signature, µs | Bytes with the receipt | Fuel | Resource charge, µs |
|---|---|---|---|---|---|
| 1 | 7.3, 7.5, 7.7 | 2.3 to 2.7 | 240 | 65,509 | 9 |
| 2 | 10.7, 10.8, 10.9 | 2.4 to 2.5 | 290 | 120,158 | 11 |
| 8 | 26.4, 27.5, 27.6 | 2.4 to 2.6 | 566 | 448,052 | 43 |

Eight calls take 30 µs and 566 bytes, where eight transactions take 80 µs and 1,920 bytes. The resource charge jumps because
only a transaction's first eight cold keys are cheap.

A single call, with `execution_cost MIX 1` before and after commit 1939c773, alternately. That commit also has the scopes and the passkeys. The runs vary by 25%, so they
cannot exclude a small difference. The machine has no instruction counter, and the example crashes under Valgrind.

| µs | Before | After |
|---|---|---|
| `transfer`, build | 4.89, 5.18, 5.81 | 6.37, 4.85, 6.31 |
| `transfer`, replay | 4.36, 4.68, 5.18 | 5.65, 4.28, 5.35 |
| `arcade`, build | 14.02, 12.80, 12.52 | 12.75, 12.64, 13.52 |
| `arcade`, replay | 13.19, 11.69, 11.69 | 11.57, 11.43, 11.90 |

## What remains

- A contract cannot tell that other calls follow. A player can undo any action that has not drawn, so an outcome from the time or a CPU reading is no longer safe, as it never was against a calling contract.
- Totals by action count the whole bill for the last call. The meter has no bill for each call.
