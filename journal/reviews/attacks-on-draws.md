# A review of protocol 3 and the scheduler, as a cheating player

## Problem

`isolated-draws.md` and `real-time-account.md` claim that no player can cancel a draw and that no transaction costs a leader its view. Their tests follow
the known attacks. This review read the code for other members of each class, and ran them. All devnets had four producers on one busy machine, so counts
are results and times are only indications.

## Fixed

| Attack | Before | After |
|---|---|---|
| A callee aborts by the clock before the draw, and a loss scans | 0 losses in 100 flips, with clocks that differ between threads | 20 to 80, which the test requires |
| 37,000 writes, a scan, a draw and 128 calls that fail | Every second slot had no block, and the sender paid nothing | No lost view in 5 of 5; billed 47 to 64 ms |
| One scan after a block has removed 75,000 to 150,000 adjacent keys | 0.45 to over 0.8 µs for each key | 0.13 to 0.44 µs |
| 300 accounts send 2.5 kB calls on a chain with 4 MiB blocks | 0 of 200 rolls, sent 200 ms before the seal, were in that slot | 187 of 200 |
| A callee enters 7 contracts before the draw | Each later call pays 600,000 fuel or more of the reservation, by the price list | No surcharge |
| Version 2: a callee uses up the events or inputs | Every loss fails | The leader omits the run before its draw |

**Repeated runs.** Equal draws in all runs of a block are not enough. A leader discards a worker's result after a scan or a conflict, and repeats a run that has waited
for the disk, and a loss can cause each. The second run then had new clock values, a new chance of `cpu_exceeded` and a new chance to be abandoned.

| Option | Verdict |
|---|---|
| No draws on a leader's workers | Closes every such channel, but gives up a factor of about 2.3 in building `arcade` blocks (`parallel-execution.md`) |
| Only runs that have read no clock draw on workers | `roll` and `battle` read the time first, so this costs nearly as much |
| **The second run gets the first one's clock values, and 8 ms more** (chosen) | A lock and a copy for each draw; the cost was not measured |

A worker's run also fills caches that an earlier transaction can time. Workers therefore stop at a call after a draw, so games that pay out are built serially.

**Failed calls.** Undoing one rebuilt the transaction's scan index, and a call of a missing contract passes no checkpoint. More checkpoints would have changed
the rules and left version 2 open, so the undo became incremental. The search for the worst cost had not found this attack.

**Pacing** had been deleted with the cost tables, on the assumption that time bounds everything. Bytes and keys count as time that no clock spends, so their budgets fill
early. A reserve for senders with little usage would fail against a larger group, so the even release is back. One run can still overshoot it by its own size.

**Version 2.** A leader omits a run that would draw with less than an eighth of a limit left, if callees used over half. Refusing at half would stop honest games that collect many stakes.
The same rule for the reservation was not built: a game that reserves, collects a stake and then draws looks like that attack.

## Held

Random scripts of the test probe (draws, nested and queued calls, scans, sponsors, tight limits, changing quotas) ran for 60 s each:

| Network | Runs | Transactions in each | Result |
|---|---|---|---|
| Version 1, half of the nodes on 11fe3a5 | 2 | 31,000 and 33,000 | One root; 0 and 1 lost views |
| Version 2, the same | 3 | 34,000 to 42,000 | One root; 0, 2 and 0 lost views |
| Version 3, a sixth of them retries | 2 | 38,000 and 40,000 | One root, no lost view, and no call paid twice |

The lost views fell in runs beside two other devnets and a compiler. No log named an invalid block; their cause was not examined further.

## Open

- **Native code on the leader only.** After a restart, nodes compile 16 contracts ahead. A simulation on one producer compiles another one there alone. A call with
  1.2 billion fuel then fitted that leader's limit, the voters interpreted it, and the view was lost in 4 of 4 trials. The voters compile it afterwards, so it works once for each
  idle contract. Voters could wait for the compiler, but not for a module that takes seconds. A leader could stop such a run as `cpu_exceeded` above the 400 million fuel that a limit
  guarantees, unless it has replayed the module before; that would fail and bill honest first calls. Neither was built; `shared-native-code.md` has the later fix.

These follow from the code and were not run:

- Pages that only the leader has cached can do the same, with a long chain of dependent reads.
- A game's own losing path still loads pages on a worker, which an earlier transaction could detect if the state is on disk.
- A player who saturates the disk can make a losing path with several cold reads end as `time_exceeded`, since only the longest wait is exempt.
- Nobody can remove an owed call. Calls that never succeed fill the debtor's quota, and one that a faulty game queued stays valid after the game's upgrade.
  The operator's `cancel_call` was added for this afterwards. It leaves a record of 42 bytes outside any quota, since without one the API could not tell a cancelled call from a paid one.
  A debtor may not cancel, because it could then withdraw prizes.
