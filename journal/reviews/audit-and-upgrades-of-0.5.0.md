# The audit, the upgrades and the earlier bugs' scripts before release 0.5.0

A model ran all of this on a machine of 32 cores that other builds and tests shared, at load averages of 60 to 250. No time here is a measurement.
The release build is that of 413bab4d.

## The audit's failure in CI

CI kept no output of the step `damage`, which had failed after 482 s. Its three commands take about 70, 165 and 105 s, so one wait had run into its
timeout of 120 s.

| Cause | Before | Result |
|---|---|---|
| [A gateway counted final transactions as pending](../bugs/fixed/api/gateway-counts-skipped-transactions.md). This fits the time | 7 of 17 runs failed | Fixed in the gateway |
| `outage` expected a follower to start, and the writer to catch up from it, within 20 s | 2 of 11 runs failed, during one stall of the disk | It waits for readiness |
| `wipe_all_producers` gave the other nodes 5 s to get the last block | By reading | It waits for every node |
| The faults of consensus files could begin before the last damaged disk had its voting record | By reading | They wait for it |

Afterwards, no run failed: 36 with gateways, 4 of the consensus files, 4 of `outage`, 5 of `run` and 3 of `recover`. Some had two cores, syncs of
40 or 100 ms, or all syncs blocked for 1.5 or 4 s in every 23 s. `recover --clock-step` passed before and after.

A short run also fails if a promise was never exercised. The lowest count in any run was 94 checks, for deferred draws.

## 21 producers

The nodes' data was on a tmpfs, so syncs were free.

| Run | Receipts | Threshold signatures | Result |
|---|---|---|---|
| The documented command | 2,253,598 | 336 | **Failed** in the 14th of 22 kinds of fault, `change_producers_and_lose_disks`: [seven producers were not ready after 120 s](../bugs/fixed/storage/packer-priority-lowered-twice.md). The checker found no other violation |
| The same with only the 8 kinds that it had not reached | 846,732 | 186 | Passed. The recovery from `wipe_all_producers` took 76 s |

The second run does not replace the first, since its chain was much shorter.

After that fix, **the documented command passed** on 52abc449, with all 25 faults and no violation. It had the machine to itself and its data on the disk, so it does not show that the fix suffices on a saturated machine.

The model covers scheduled calls, deferred draws, several calls, scopes and passkeys. It now verifies each seed's threshold signature with arkworks,
which shares no code with the node's library.

## Upgrades

The archives of b1a3053, 11fe3a5, b31a91f and 4ac163fe open and replay.

Four producers and two followers of 0.4.0 were killed and upgraded one by one, and then moved to protocol version 5, under the audit's clients and
500 transactions a second. The checker found no violation in 83,424 executed receipts. Meanwhile one program from the guide of 0.4.0 ran with the TypeScript
clients of both releases, over sockets and over HTTP. It had no error, and each of its 1,296 receipts appeared once in its feed. A first attempt had the same
result for the program, but the audit's recorder failed on a status of 0.4.0, which is fixed.

| Test | Result |
|---|---|
| The tutorial's contract, `token` and `market` of 0.4.0, on a chain of version 5 | They build and deploy with the new commands, and the tutorial's passes its tests and runs |
| The client's tests of 0.4.0 against new nodes | Each failure follows from an upgrade step: `--force`, keys in hex, `stale_account_change` for old clients and commands, and the draw limit |
| The new client's tests against nodes of 0.4.0 | Each failure needs a feature, a command or the `arcade` of 0.5.0 |

## The brief's three scale failures

All 15 patches of `scripts/plant-faults` applied. The tests of the wrapping window, the local clock, and the doubled and dropped bills pass without
their patch, and fail with it. The script ran the first half, and its commands for the second half were run one by one. The other 11 faults were not run.

## Scripts of earlier bugs

| Result | Of 0.4.0's bugs | Of 0.3.0's bugs |
|---|---|---|
| Passed unchanged | 17 | 93 |
| Passed after a change of the set-up: an upgrade step, the archive's new layout, protocol version 4 or a higher rate | 1 | 14 |
| Outdated, or ended at a correct refusal | | 5 |
| Shows a [known limit](../bugs/limits/receipt-before-storage.md) | | 1 |
| Not run: needs release 0.2.0, or over 7 minutes | | 6 |
| Depends on the machine's speed, and is listed below | | 3 |

Each of those three ran twice, first at a load average of about 140 and then at up to 90. None had a control run, so the machine and a regression
cannot be told apart. They need a quiet machine.

| Script | First run | Second run |
|---|---|---|
| A follower with 15,000 sockets is paused for 3 s | The set-up failed | **Failed:** the median latency stayed above 2 s for 60 s, and 221,590 calls got no result. It had reached 10 s before the pause, so the follower's one core was already overloaded |
| 10,000 players resume their feeds | **Failed:** p99 of 22 s | Passed, with a p99 of 1.0 s for results |
| A follower that needs a slot for each block is paused | The set-up failed | The set-up failed |
