# Execution along a dependency graph

This supersedes the second design of [parallel-execution.md](parallel-execution.md). The graph now [grows while it is executed](growing-graph.md).

## Problem

A producer finalized about 60,000 `arcade` transactions a second on 8 cores and on 12. Speculating workers saw only committed state, so each call of
a busy player waited for the committing thread. That thread also settled 85% of the calls, because every draw reads the contract's storage counter. It needed 6 to 9 µs
per transaction, and the process twice the CPU time of serial execution. A prototype with hard-coded locks and no recovery had reached 2.5 µs on a host with a serial time of 13.

## Design

Workers publish their writes as versions, tagged with the transaction's position, and a reader takes the newest earlier one. The committing thread compares the versions
that a run read with a private table of the committed ones. The graph only says when to start a run, so no race in the scheduler can change a result.

| Question | Chosen | Rejected, and not built |
|---|---|---|
| After a wrong prediction | Run that transaction at its turn, and return its stale successors to the workers, at most three times | Revert and continue serially: one call per batch would make every block serial. Repeat each stale result at its turn: the busiest player's chain would never recover |
| Locks | Learned from one call in 128: a key's prefix plus the sender, or a name or integer in the arguments. A constant key needs over a third of the samples | Learning from conflicts, which a player chooses. Recorded edges, which change the format and do not help the leader |
| Edges | Only from a writer to later readers and writers | Edges from readers, which versions make needless |
| Storage usage and a sponsor's window | A run records its verdicts and additions, and the commit repeats them on exact values | One check per batch, which fails whenever a quota or an allowance is nearly used up |
| The leader's deadline | It ends a batch after the last run that has started. Limits that depend only on earlier runs cut at once | Running everything started after an overrun too: a hundred stalls could be queued. Leaving holes, whose pattern would depend on later draws |
| Secrecy on a leader | An uncommitted write is visible only to calls of the same contract that call no other | Stopping a run when it meets a write that depends on a draw: the stop itself shows that the write exists |

The last row closes a channel that speculation did not have. A player's later call could read a game's uncommitted outcome and warm a cache, which the same player's
earlier call could time. The price is that a dependency between contracts waits for the commit, and that a leader starts a nested call's transaction twice.

The root of one block cannot overlap the execution of the next, because bills depend on the depth of keys in the parent's tree. A long block instead hashes its first three quarters while the rest executes.

## Measurements

`cargo run --release -p meterchain-chain --example execution_cost -- MIX THREADS BATCH VARIANT`; 60,000 accounts, batches of 2,000, no signatures. `f541d6b8` and `abf63366` ran alternately
on a 32-core AMD EPYC guest. Its cores waited 25, 326 and 0.1 s for the host during the three pairs, so the third is the clean one. Cells are µs per transaction of building in each pair, and in parentheses the third pair's replay and its CPU time.

| Workload, threads | Speculation | Graph |
|---|---|---|
| `arcade`, 1 | 17.9, 24.5, 17.4 (15.7, 15.7) | 23.0, 24.8, 16.0 (14.4, 14.4) |
| `arcade`, 4 | 10.2, 12.9, 9.0 (7.6, 22.4) | 7.3, 8.3, 5.2 (4.8, 18.3) |
| `arcade`, 8 | 8.9, 12.0, 7.5 (6.3, 30.8) | 3.9, 9.1, 3.5 (3.3, 21.7) |
| `arcade`, 16, batches of 4,000 | 8.9, 13.1, 8.3 (6.4, 31.0) | 3.7, 10.7, 3.4 (3.2, 23.1) |
| `arcade`, 8, batches of 250 | 8.7, 15.7, 7.9 (6.9, 26.3) | 5.5, 7.1, 5.0 (4.7, 24.6) |
| One sponsor, 8 | 11.4, 14.8, 8.1 (7.0, 34.4) | 3.7, 4.4, 3.7 (3.5, 23.5) |
| A tenth mispredicted, 8 | 9.3, 11.6, 6.8 (5.4, 26.3) | 3.3, 3.8, 3.4 (3.1, 21.2) |
| `transfer`, 8 | 4.5, 6.7, 3.6 (3.0, 8.8) | 1.9, 6.1, 1.7 (1.6, 9.7) |
| One hot row, 1 | 9.3, 11.3, 7.3 (6.2, 6.2) | 8.3, 10.5, 7.8 (6.5, 6.5) |
| One hot row, 8 | 10.4, 13.5, 9.1 (8.2, 8.6) | 8.8, 10.5, 8.2 (7.1, 7.9) |

The mispredicted calls conflict only with each other. A variant of the example, which was not kept, had every player update a row of the test probe, and a share of the calls secretly write the busiest
player's row. These are three runs on a shared machine, where one thread built in 16.9, 21.4 and 13.4 µs. Replay was at most as slow as building, within the noise.

| Hostile calls, 8 threads | None | 1% | 5% | 20% |
|---|---|---|---|---|
| Build | 4.1, 4.1, 3.5 | 4.9, 3.8, 4.0 | 6.0, 6.0, 5.0 | 10.9, 10.2, 8.8 |
| Replay | 3.9, 3.5, 3.4 | 4.4, 3.8, 3.6 | 4.2, 4.0, 3.9 | 9.2, 8.4, 7.1 |

**The roofline is the longest path.** The graphs of this workload have a seventh of their fuel on it, and a run takes about a quarter longer when the other cores are busy. That gives about 2.6 µs,
and more threads than eight gain nothing. Battles of and against the busiest player make up most of it.

**Bills still rise with the threads:** the mean was 16.8 µs on one, 17.5 on four and 19.2 on eight. Speculation had 17.3, 18.8 and 19.1. Waiting and repeated runs are not billed, so the cause is that busy
cores run more slowly. Shared hardware threads and cache misses were not separated.

**Catch-up** (`scripts/measure-catch-up --workload arcade --rate 60000 --duration 20`), in thousands a second including the start of the process, in the same three runs:

| Cores | 2 | 4 | 8 | 16 |
|---|---|---|---|---|
| Graph | 35, 38, 56 | 99, 77, 129 | 135, 109, 204 | 187, 96, 211 |

### Single changes

Those without a mark come from a shared machine, where equal runs differed by up to a factor of two. † is the clean pair above.

| Change | Before | After |
|---|---|---|
| Helpers predict the locks, 7 threads, batches of 1,000 † | 4.2 | 4.0 |
| The committing thread runs tasks while it waits, the same † | 4.4 | 4.0 |
| Polling 3,000 times instead of 400; on all idle workers † | 4.0 | 3.8; 3.9. Not kept: on 14 threads it gained nothing and cost up to 1.4 µs of CPU |
| Hashing three quarters early: wall time of `finish` on 16 threads | 0.81, 0.76 | 0.42, 0.30 |
| Running 1,024 ahead instead of 512, with segments twice as long | 3.03, 3.08 | 2.53, 2.87. Only the segments were kept, since a cut discards what has run ahead |
| Replacing a silent worker at once, sharing its group and starting all workers together; another process takes a quarter of each core | 7.9, 6.9, 7.7 | 6.1, 6.2, 5.8 |
| No graph if 32 sampled calls share a lock; one hot row on 8 threads | 8.3, 8.5, 8.0 | 7.9, 8.3, 7.5; one thread took 9.6, 9.4, 7.1 |

Checking draws beside the root, prefetching entries for the commit, and replaying a voter's waiting chunks as one batch were not measured by themselves.

## What went wrong

- The first version took 13 µs. The predictor had learned that a battle's key is the contract's name plus one byte of the arguments, because `players` and `player7` start alike. That matched every
  key, and so locked all battles together and predicted none of their real conflicts. An integer of one or two bytes now counts only if nothing else explains the key, and must match all of it.
- A wrong guess: that the polling of workers would matter. On a quiet host no setting differed by more than the noise. What matters is a host that takes cores away: the second pair lost most of the gain.
- On 33 machines, leaders with 8 cores needed 4.5 to 10 µs, and 17 on a slow host, before the change for silent workers. Batches of only 1,000 to 1,400 calls, as leaders chose on one machine, explain part of that.

## Tests

`generated_blocks.rs` compares both executors on seeded blocks of every protocol version, with keys that depend on state, scans, sponsors, nested and deferred calls, deployments, changing limits and cut batches.
Nine checks were removed in turn, and each removal failed a test: those of reads, quotas, allowances and a sponsor's recorded usage, the deadline, secrecy, resetting successors, discarding at a cut, and cancelling a stalled task.

## Cost, and what remains

The crate's source grew by about 2,000 lines, tests included, and its constants for scheduling and prediction from 16 to 36. None of them decides a result.

- Workers idle at both ends of a batch. A graph that continues across batches would remove that, and most of the wakeups.
- Scans run at their turn, and so do a leader's calls after a draw. A game that does either in every call is serial.
- A leader could learn which actions call other contracts, and start them only once.
- Going below the longest path needs updates that commute, which contracts would have to declare.
