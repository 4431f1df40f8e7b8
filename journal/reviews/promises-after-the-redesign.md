# The promises after the redesign for capacity, checked from outside

A model that wrote none of the redesign recorded a client of its own while real nodes failed, and checked the record against each promise.
It found no lost data and no broken promise. It found one inconsistent history page, now fixed, and two statements in the manual that did not hold.
The [changed tests](tests-changed-for-capacity.md) have their own review.

## Promises

The checks of [the previous review](protocol-5-promises.md) ran again, except those of recoveries. These are new:

| Source | Promise | Check |
|---|---|---|
| P2, P4 | Parallel execution equals serial execution, and a failure writes nothing | A contract returns a digest of all that it reads. A serial model in Python predicts each digest and error code in block order |
| P3, G7 | Time never decreases, and draws never repeat | Each draw is derived again from its block's seed. No seed or draw occurs twice, and under version 5 no clock ends a run that has drawn |
| P5 | An allowance refuses exactly | A model predicts each `allowance_exceeded` of two accounts at their limit |
| [R1](../../docs/reference/protocol.md#the-leader-schedule) | Substitutes follow the rule, and leaders return | A model from the manual predicts each block's producer, and whether an empty block changes the root. After the faults, every producer leads again |
| G3, G4 | A refused call never runs, and an accepted one is decided | Most calls are sent once, to one node. After a refusal or an HTTP error, they are in no block. No wait ends without a verdict or an error |
| G5, G16 | Missing history is never reported as absent | No final id is `unknown` without an error, or `expired`. Blocks, totals and histories by account and topic equal the chain from their `first_height` on |
| G15 | A feed has no gap or repeat | Three sockets change nodes every 8 s. Each call gets at most one result, and a read at its height finds it |

## Method

The contract reads, writes, removes and scans a few hot rows and 640 others, with keys that depend on what it has read. It also calls a second contract,
aborts, overflows, draws, and asks for accounts that the same block creates. Its storage quota keeps changing, and a quarter of its calls have a sponsor.

All binaries were development builds, from cd49e9a7 on. The nodes had 1, 2, 4, 6 or 8 worker threads side by side, and 3 in the runs with regions. A whole
network had 2 or 8 cores of a busy machine, so no timing here is a measurement.

| Runs | Faults | Last commit | Signed calls | Receipts | Against the serial model | Answers |
|---|---|---|---|---|---|---|
| 4 with bursts of 600 calls | 20: kills, pauses, partitions, clock steps | 81918efe | 87,668 | 71,718 | 66,824 | 85,218 |
| 5 with 10 producers in four regions, the last three with calls of 3.6 KB | 20: a region is cut off, killed or paused for 17 s | 81918efe | 62,668 | 47,138 | 32,371 | 87,641 |
| 3 with 7 producers and substitutes | 51, among them a substitute's kill, pause and empty disk, and two epoch changes in each run | 09f3bb53 | 50,474 | 33,333 | 20,344 | 65,041 |
| 4 at seven times the capacity | 16 | 09f3bb53 | 251,321 | 39,670 | 32,543 | 247,198 |
| 3 with emptied producers on a chain of 4,000 blocks | 9 empty disks, 45 kills during a backfill, 24 at random times | 09f3bb53 | 47,546 | 274,178 | 21,264 | 69,730 |
| 2 with a genesis of 100,000 accounts | 43 kills during a first start | 8732825c | 8,548 | 4,719 | 2,976 | 11,684 |
| 5 upgrades from 0.4.0, node by node and then to version 5 | 95 | 81918efe | 196,867 | 151,070 | 129,454 | 203,537 |
| 26 in total | 323 | | 705,092 | 621,826 | 305,776 | 770,049 |

Of those receipts, 240,000 were generated before their run. The records hold 188,385 refused calls that were sent once, 347,773 draws, 408 blocks of substitutes,
18,451 reads of history and 26,409 results on sockets. The later runs alone had sockets, topics and substitutes. In every run, `verify` matched all nodes.
Twenty-four violations that were planted in a record were all reported.

## Findings

| Finding | Outcome |
|---|---|
| During a backfill, one history page listed two true entries below its own `first_height` | Fixed in 8fb83c15. The next run had none |
| `protocol.md` said that an empty block has its parent's root. The audit showed that the leader schedule changes it | The manual is corrected |
| "A node admits what blocks will take within a few seconds" does not hold for expensive calls. With 100 senders, 6 nodes and a capacity of about 140 calls a second, 4,117 of 7,774 admitted calls never ran, and the others waited 11 s in the median and up to 50 s. Their lifetimes were 4, 15 and 50 s, and a kill lost some | After the smaller windows of 6b3e6b9c: 3,208 of 8,426, 7 s and 54 s, in one run. Every `expired` was true. It remains [open](../bugs/open/sudden-burst-can-expire.md) |

## Mistakes of the check itself

- One run reported three wrong leaders, because the model expected substitutes of a binary that had none yet.
- On a chain of 2,000 blocks, no backfill lasted long enough for a kill. A longer chain, a slow link and slow syncs were needed.
- The first kills during a genesis import all came before the state files existed. The second run timed them from the first file.

## Not covered

Separate machines, more than 10 producers, more than about 1,000 calls a second, overload by cheap calls, power loss, Byzantine producers, changes of the
producer set, recoveries, pruning, S3, and the TypeScript client. The record does not show which batches ran on several threads. The kills at random times were not
aimed at the commit of a pack. Few events had a topic, except on the long chain.
