# An independent review of the fault fixes and protocol version 2

## Problem

The first release passed its tests while it could fork and halt, because the tests stayed on the designed paths. A model that had
written none of the fixes therefore reran the known faults on the combined build, tried other examples of each kind, and read the
code that decides verdicts. All runs were on one overloaded 32-core machine, so only outcomes count here, not milliseconds.

## What was found

Each of the four defects lay between two features that were correct alone.

| Features | Defect | Fix |
|---|---|---|
| Cancelled replays, calls after a draw | The engine goes on after a failed deferred call. A replay that was cancelled, or restarted after four disk waits, in the last such call ran the exit checkpoint with too little fuel, and that error replaced the interruption. **A valid block was invalid on one node** | The meter keeps its source's first error. The test cancels at every poll |
| Trial limits, calls after a draw | A player's callee reserved more than the leader's trial limit after a loss. The run was abandoned, and a later block drew again | A deferred call cannot reserve beyond its own fuel limit |
| Fair queueing, runs without a receipt | Usage came only from receipts, so an uncharged sender always ranked first | See below |
| The interpreter, omissions | A valid call of 345 million fuel to a contract that no node had compiled reached the real-time stop on two of four leaders, was no longer offered, and expired | A stop while the meter is paused is not an omission |

The first two came from reading, with one question: what happens to an error that the deferred-call loop swallows?

### Starvation of the heavy lane

Four players each sent 5,000-round battles for 20 s, one at a time, beside pointer chases that began after 2 s. One run each:

| Chases | Before: battles final, expired | After |
|---|---|---|
| None | 160, 0 | |
| Version 1, one account, 4 a second | 16, 12 | 85, 0 |
| Version 1, 600 accounts, 20 a second | 16, 12 | 84, 0 |
| Version 2, one account | 96, 0 | 93, 0 |
| Version 2, 600 accounts | 46, 0 | 92, 0 |

Three options were considered, and only the last was built. Counting the time against the sender does nothing against new accounts.
Suspending an action would let one slow argument, or one paused leader, deny it to everybody. The leader now counts unbilled time
against the sender and the cost class, and a class in debt starts 150 ms into the slot. A lower rank without that delay would not do:
the leader's own transactions arrive first, and one of them closes the lane for the block.

## What held

| Attempt | Result |
|---|---|
| Growth from 4 to 10 producers, three wiped disks started first; then all ten wiped, with a follower | No block replaced; the second case halts at the follower's height with an error that names the cause |
| Three or four producers restored from old copies; `devnet up` on three wiped disks | A halt, and no block replaced |
| `chain create` again on four wiped producers, with a follower running | They continue the follower's chain |
| All nodes of the first release upgraded at once | The chain continues |
| Old and new binaries side by side under 17,231 random scripts and system actions, serial and parallel | The old binary replays them to the same root |
| That chain switched to version 2, with sponsors, bans, pauses, upgrades, kills and stops: 111,474 transactions | Six nodes match the replay; no bench transaction lost |
| The interpreter against native code: 30,000 wasm-smith seeds, and 69,000 programs of a new generator with deep operand stacks | No difference. I had expected one here, because the interpreter is the newest consensus code |
| 60 mistyped operator keys; a stale epoch change; removing a live producer beside a dead one; two chains' URLs | All refused |
| The compiler bomb, 150 large memory images, 298,000 removed rows, large arguments, mass rejections | No halt, crash or idle load |

## What remained after the review

- Under version 2, 10 pointer chases a second from many accounts raised the light p99 from 0.53 s to 1.4 and 1.6 s, with one missed slot,
  before and after the change above. They fill the heavy lane's 200 ms, every node replays that, and each pays about 1 ms. It needs idle machines
  to confirm. A smaller share for classes in debt would help, but would also slow honest calls that wait for the disk.
- `chain create` on all wiped producers while the only other node is paused starts a second chain. That node then stops with evidence,
  but the producers never learn of the conflict and stay ready.
- From reading: a player's callee after a draw can take about 230 ms at the published worst speeds, plus 512 disk reads and uncompiled code.
  On a leader half as fast that reaches the last-resort stop, which cancels the draw. It needs a game that calls a contract of the player's choice.
- A dishonest producer can fail a battle of over 5,800 rounds after seeing its draw, for no more than the ceiling that it could bill
  for success. The guarantees said otherwise and now state it. `simulate` does not warn of an unprotected draw.
- From reading: the compatibility check for an old ABI fingerprint is unmetered and uncached, and admission runs it before the signature
  check. It is linear in the size of the ABI, which only a deployer controls.

## Follow-up

This section covers the first, third and last of those items.

### Pointer chases

Four producers and a follower ran on each of two idle 8-core virtual machines, with 500 light transactions a second for 12 s. The control's p99
was 508 to 510 ms. Beside it, 580 KB transactions gave 510, 500 KB with `max_cpu_us` 10 gave 506 (all refused), battles 508 and mass overflows 524, in one
run each. Ten chases a second gave 635 to 1,256 ms in five runs, so the fault was real. No run in this section missed a slot.

The expected cause was the 250 ms stop. It was not: the chases ended at their 2 million protected fuel. But the same call took from about 20 to over 100 ms,
judging by the nodes' CPU time, presumably with the other users of the host's cache. A leader filled 200 ms with fast runs, and voters replayed them slowly.
Minutes later the unchanged binary scored 513 ms, so a first comparison that did not alternate proved nothing. These runs alternate, three on each machine:

| Ten calls a second | p99 before, ms | p99 after, ms | Final of 100, before; after |
|---|---|---|---|
| Chase | 511, 508, 576, 753, 649, 655 | 514, 514, 515, 518, 512, 516 | 100; 37 to 44 |
| A small contract reserves 60 million fuel, then calls the chase | 1,291, 1,618, 920, 2,497, 1,455, 1,257 | 855, 509, 760, 761, 753, 770 | 3 to 16; 17 to 21 |

| Change | Gain |
|---|---|
| Unbilled time in a run with a receipt counts eight times against the heavy lane | The first row. Chases that get no turn expire without a run or a charge. Honest heavy calls that mostly wait for the disk get fewer turns too |
| A run that is slower than the band ends within half of the remaining slot, or 135 ms | With the first change, the second row was 937 and 1,188 ms, in runs that did not alternate |
| The stop at four times the ceiling applies within a reservation too | The rest of the second row. After a draw only unprotected time counts, or a player's callee could use up the margin so that only a loss is stopped |

All 400 battles of 5,000 rounds stayed final with the first two changes, with a light p99 of 507 and 509 ms.

**The second row still misses 1.25 times the control.** A reservation protects 5 million fuel in a large memory, which no producer may stop and which takes
about 130 ms here. Lowering that bound would fail the reservations of existing contracts with large memories; the proper fix is a higher price for loads from
such a memory. Starting classes in debt before 150 ms into the slot should gain up to that much, but would let them starve the lane again. Neither was built.

### The last-resort stop after a draw

With scripted clocks, a callee within its bounds takes a run past 400 ms. A protected run that has drawn now goes on, up to eight times the stop. That
could make every leader lose its view to one transaction on very slow machines, so the leader reports such a run as an omission although it includes it.
That report has no test of its own.

### The fingerprint check

There were three costs: a cache that 64 MiB of named modules cleared, a comparison of types on every call, and a decode of all deployments. Checking signatures
first would not have helped, because refusals are free and `simulate` is unsigned. A table in the state would need a migration for contracts of version 1.
A process now keeps each module's fingerprints and each pair's verdicts without eviction. That is about 10 KB for a module at worst, because an ABI of over
256 actions, the limit on exports, has no fingerprints. Each module is still parsed on its first use after a restart.

### Fault tests that had been changed

| Test | Against `b1a3053` | Now |
|---|---|---|
| Fork switches with 50,000 pending | Weaker. The old count, at one height, is 1 and had to be 3 | A second test reaches it with the same partitions and a backlog of 500. No test requires it together with 50,000 pending |
| A leader without its parent declines | The 28 s of message loss were gone | The old scenario is back beside the new one, with its old limit, which it meets exactly |
| Frozen handover | A stricter result, but nothing showed that a leader was hit | It requires a skipped turn |
| The replacement for seed 8212 | With the planted fault, only its coverage counter failed: that block is already stored as a candidate | A second test slows one block log, where the checker itself caught the fault in 8 of 8 seeds |

All eleven planted faults still apply.
