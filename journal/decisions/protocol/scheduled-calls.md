# Scheduled calls

## The problem

A season game on 0.4.0 needed a keeper process with a key and failover for every timeout. It settled 0.8 to 0.9 s late, one paused
contract failed its whole sweep, and a payout to 10,000 players took 21 transactions. The [reference](../../../docs/reference/scheduled-calls.md)
has the rules that replace it. Options without numbers below were rejected by argument, and not built.

## An entry that nobody signed

| Option | Verdict |
|---|---|
| A second kind of entry | The block log, packs, indexes, exports, the stream, snapshots' duplicate set and feeds all take a transaction and a receipt |
| An unsigned transaction whose sender is the contract | The contract's owner can sign one with the same id in an earlier block. The mandatory entry is then a duplicate, and no valid block exists. It would also pass every `sender == contract` check |
| **An unsigned transaction whose sender is `system`, with the contract as its sponsor** | No account has that name, so no signed transaction has its id. None of the parts above changed |

The first draft made `get_payer` return the contract. Histories and totals find a payer by the sponsor's tag, so they would have missed
these bills. As a sponsor, the contract's window is also a sum, which conflicts with no player's read of its quota.

A key is a `u64` within an action, not bytes. It then fits in `salt`, so the entry alone finds its record, and a receipt shows its key.

## The share

Validators cannot check time, and fuel bounds it badly: the slowest code takes 32 ns for a unit on minimum hardware, ordinary code about 0.1.

| Option | Verdict |
|---|---|
| A fixed share of fuel, large enough for backlogs | 3,000 short calls are 100 million fuel. An ordinary deployer could make that 3 s of every block, and no leader could leave it out |
| A fixed share that is safe | About 20 calls a block, so 100,000 take 40 minutes |
| A share of the recorded bills | A bill is at most 0.5 ns for a unit of fuel, so it bounds time no better |
| **A safe mandatory share, and more in the same order for an eighth of the leader's time** | The rule decides what a block must hold, and the clock only how fast a backlog drains |

A weight of 4 million is 128 ms of the slowest code. A cold key weighs 64,000 and a contract 500,000, so the share has at most about 60 disk
lookups and 8 module loads. The call that passes the share ends by the leader's clock. These are estimates from the draw limit's figures, not measurements.

Counting calls would let one contract with 20 ms calls leave another three short calls in a block, so turns go by weight. That makes
the choice of each call depend on the previous receipt, and the leader runs them on one thread. Ties go by a hash of the parent's seed:
a rotation by height can be steered by adding contracts, and a stored cursor is one more write.

## Failures

- **No `max_cpu_us` of the contract's choice.** One that is too low would make a call fail forever. The limit is fixed, and fuel alone decides
  `cpu_exceeded`, so a producer cannot choose that outcome as it can for a player.
- **A failed call is repeated,** after a doubling delay. Making it an owed call would bring the keeper back, since somebody has to retry it.
- **A paused or exhausted contract waits** without entries. Rejections would be free, and 100,000 of them would fill the share.
- **A call that always fails is repeated hourly** at its contract's cost, so an upgrade that fixes it needs no keeper. The operator can cancel it.
- **No immediate draws.** Debts ration stalls by postponing a call, which a mandatory one forbids.

## Overflows

An overflow must write no state, but a call that is never moved stays first in its queue.

| Option | Verdict |
|---|---|
| The rejected attempt writes its retry record, for free | The first design. It broke the promise, and a contract could use an eighth of every block without paying |
| The block writes that record at its seal | The same state change under another name, and still free |
| Nothing is written, and later calls pass it | Each block repeats it for free, and 20 of them fill the mandatory share for ever |
| The overflow counts as a failure | It is charged, so it is no rejection |
| **A second transaction postpones the call, and the contract pays the attempt's time for it** | The attempt writes nothing. Calls after a draw work alike: another transaction records the call that overflowed, and pays for it |

The postponement's bill is fixed by the rule instead of measured, because a mandatory entry must not be able to fail.

## Other queues

Owed calls stay apart. They run another contract's action for the original sender, anyone pays for a retry, and versions 3 and 4 must replay, so no line could be deleted.
[Deferred draws](../../../docs/reference/deferred-draws.md) do not use the queue either: a repetition or a producer's stop would reorder outcomes that are already known.

## Finding due calls

One queue in the order of time needs a scan over every slot and contract of a backlog to be fair. A marker for each slot and contract is one key
that all players write, which serializes them. So each contract has its own queue, and a block reads the first key of each. I guessed that this was free.
With pending calls in 1,000 contracts, an empty block took 1,069 µs to build instead of 207. The chain state now carries a lower bound of the due slots, in memory.
In three alternating runs, that block took 883, 910 and 1,026 µs without the bound, and 170, 212 and 209 µs with it, as much as one without pending calls.

## Measurements

All on a busy shared machine, one run each. `cargo run --release --example scheduled_cost -- CALLS THREADS CONTRACTS` gives µs for building and replaying, with the state root:

| Calls, threads, contracts | A transaction that schedules one | A scheduled call |
|---|---|---|
| 1,000, 1, 1 | 12.9, 7.6 | 11.5, 8.8 |
| 100,000, 1, 1 | 8.3, 7.3 | 20.2, 12.3 |
| 100,000, 8, 1 | 4.2, 3.4 | 14.8, 11.5 |
| 10,000, 1, 1,000 | 18.7, 12.2 | 24.3, 13.4 |

Scheduling gains from threads, and running does not. Batches of one contract's calls could run in parallel, at the price of coarser turns; I did not build that.

Four producers shared eight cores with `bench`, which sent 4,000 `arcade` calls a second for 14 s. No slot was missed.

| Due at one slot | Calls in a block | Players' p50, p99 |
|---|---|---|
| None | | 281, 525 ms |
| 100,000 that each write a row | Median 2,919; 81,722 in the 14 s, so about 17 s for all | 302, 547 ms |
| 5,000 endless loops | 2 or 3, each `cpu_exceeded` | 296, 543 ms |
| 5,000 endless loops of dependent loads in 2 MiB (development build) | 3 or 4, each `cpu_exceeded` | 279, 524 ms |

On such a network, with a development build and no other load, `season` paid 10,000 players in the 9 blocks after its end: one call that
scheduled the rest, and 100 calls of 100 transfers, with bills of up to 7.0 ms. The keeper took 10.5 s. Nothing was measured on minimum hardware or with a cold disk.

### On two cores

All nodes and `bench` shared two cores with other work, and had 10,000 accounts. Each run began as 100,000 calls that write a row became due.
No call failed, no slot was missed and every player's transaction executed.

| Network | Players | p50, p99 without calls | With them | All calls took |
|---|---|---|---|---|
| 4 producers, development build, three alternating runs | 1,000 a second in HTTP batches | 285–293, 529–538 ms | 352–369, 678–696 ms | 64 to 68 s |
| 4 producers, release build, one run | The same | 282, 526 ms | 304, 610 ms | 38 s |
| 1 producer, development build, three alternating runs | 4,000 a second in HTTP batches | 295–306, 526–533 ms | 415–444, 676–730 ms | 30 to 44 s |
| 1 producer, release build, three runs without calls and five with | 4,000 a second on 1,000 sockets | 283–303, 521–552 ms | 335–349, 658–672 ms | 17 s, in one other run |
| The same, one run | The same from uniform instead of Zipf senders | | 309, 536 ms | |

So on shared cores a backlog does slow players, mostly the busiest senders. Blocks were sealed and final on time, and 60 idle senders got
their receipts 18 to 66 ms after the slot. My guess, which I did not confirm, is that preempted runs make a busy sender *suspect*, so that its
calls in the last part of a slot wait for the next block. My first guess was late hashing, which the logs ruled out.

If every leader runs only the mandatory share, which `scheduled_cost -- 100000 1 1 21` does, a block holds 23 calls and all take 4,348 blocks, or 36 minutes.
A dishonest leader thus only wastes its own turn: it can postpone calls beyond the share to the next block, but skip none.

100 calls ran in the block of their slot. `season` paid 10,000 players in 4 blocks on one producer and in 11 on four, without changing the players' latency.


## What went wrong

- Settlements of deferred draws ran before the scheduled calls in each step, and any other entry ends those. A chain with tickets therefore ran
  little more than the mandatory share. My first simulation test passed without the fix, because its calls took no time and finished in one step.
- The devnet test deployed `token` over `season` and expected a refusal, but the deployment succeeded. With a shared `CARGO_TARGET_DIR`, Cargo
  reported one project as fresh although the other had replaced its file, so `contract deploy` sent the wrong module. Each project now has a subdirectory.
- The audit's first run failed in its own model, which expected `contract_paused` from a contract that was paused before its first deployment was active. The chain
  answers `unknown_contract` there, as it did before.
- The binary embeds a list of the SDK's files for `contract new`. I added two files without listing them, so new projects did not build for some commits.
