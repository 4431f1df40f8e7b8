# The check of release 0.5.0

A model that wrote none of the product's code did this check. It recorded clients of its own while real nodes failed under load, read the early votes, and went through
the tests that had been loosened. It found no lost data, and three wrong answers of gateways, which are fixed. [The soak](../measurements/soak.md) has its own file.

## Promises

The recorder and its checker are new, share no code with the node or the audit, and are not in the repository. Their contract has hot rows, keys that depend on
a row's value, scans, aborts, overflows, draws, timers and tickets. A serial model predicts every return value and event of it.

| Source | Promise | Check |
|---|---|---|
| The brief, P1 | Final blocks are never lost or reordered | Every receipt that a client got equals the final chain's, also after every node was killed |
| The brief, P2 | One state root, whoever produced the block | Every status equals the chain. The serial model equals what nodes with 3 or 4 workers did, and `verify` passes |
| The brief, P3, G6 | Recorded time and CPU are within their bounds | Every receipt's times, and the readings and bills of the test contract |
| The brief, P4 | An overflow writes nothing | The model drops its writes. A rejected attempt has its postponement, with the attempt's bill |
| The brief, P5, G1 | Equal refusals and exact windows | The model's window decides each rejection, and equals each refusal and each account that was read |
| G2, G3 | One receipt for an id; an accepted call is kept | Copies and resends go to any node. No `unknown` follows `pending`, and pending bills end at zero |
| G4 | `expired` is in no block; a refusal leaves nothing | No transaction runs whose every submission was refused |
| G10 | Stale answers are marked, and refuse nothing | Each node is asked for more than an allowance three times a second |
| G15 | Feeds and rows have no gap | Sockets move between nodes. Rows equal the model at every height, also where a message or a status skips heights |
| G7, G17, G18 | Draws, scheduled calls and tickets | The model derives each draw, the order and backoff of attempts, each cancellation, and each settlement's seed |
| `export follow` | The database is that of one block | Two SQLite mirrors, one only on gateways, are killed at random. Each read of their rows and of their recent counts of receipts equals the model |
| The Python client | A result is true, and a call runs once | Each call has a unique amount. Its rows and events equal the model |

The checker reported each of 18 violations that were planted in a record, one for each main check. None was planted for the mirror or the Python client.

## Runs

Each had two gateways, lasted 60 to 140 s, and shared 3 to 7 cores of a busy machine, so no timing here is a measurement.

| Build | Runs | Faults | Receipts | Modelled | Results that clients got |
|---|---|---|---|---|---|
| 413bab4d | Nodes fail; followers and gateways fail; four regions fail; overload | 47 | 766,171 | 156,704 | 169,902 |
| With postponements, and then the mirror | Overload; with the mirror and the Python client | 28 | 622,088 | 104,806 | 119,137 |
| f82a8a06, and then the mirror | Overload with failing gateways and followers; four regions, thin links and packet loss | 23 | 667,556 | 87,933 | 91,436 |
| 02f8e228, with the mirror and the Python client | Nodes and gateways fail in overload; four regions, thin links and packet loss | 27 | 736,870 | 92,702 | 95,322 |

In the last run, no block became final for 9 s: one region was paused just as another restarted, so the quorum needed producers that were still catching up.
Overload beside dead followers also cost time. In the worst burst, 57% of 210,000 calls with a lifetime of 10 s got no receipt from a gateway.

## Findings

| Finding | Result |
|---|---|
| **A gateway answered `refused`, and the transaction then ran.** It repeats a batch after a failover. The first follower had admitted it, only the reply was lost, and the second refused. Reading found this, and a proxy that drops replies reproduced it in two of two runs. No recorded run had hit it | Fixed in 0e1964d4. The reproduction now gets `unknown` |
| Right after a failover, a gateway answered `unknown` for a transaction that it held | Fixed in 0e1964d4 |
| A gateway's failed lookup had the status 500 with the code `overloaded` | Fixed in 0e1964d4 |
| A gateway that sheds load refuses a copy of a transaction that it has reported as final | Documented. That request admits nothing |
| P4 did not say that a settlement which overflows uses its ticket up | It does now |
| Refusals that depend on the state, in responses with `Meterchain-Stale: true`, which [the previous check](promises-with-gateways-and-game-features.md) left open | No violation. The header is read when the response is written, and the refusal at admission. In 16 of 17 cases, either the request had waited for finality, or it took 0.6 to 8.4 s on a node that was fresh just before. In the other, a stale gateway passed on the refusal of a current follower, 17 blocks ahead of it |

## Early votes

**An invalid block cannot become final.** The vote to finalize needs a valid verdict and a sync, an early vote needs a replayed parent, and a certificate
finalizes only blocks with a valid verdict. `notarized_forgery_is_never_finalized_and_stops_no_epoch_change` now simulates this across three epochs, and every simulation
refuses an honest vote to finalize a forgery. The test fails if a node certifies without a verdict.

**The review found no halt in 4aad029a,** which awaits only the latest notarized block without a nullification. An earlier such block is its ancestor, or else has a
nullification that this node has missed. If nobody serves the latest block because it is invalid, its ancestors are replayed for the next stream, query or turn. Only an
epoch's last block is proposed without a stream, and it has no descendant that could hide it.

Two searches agree: 483 simulations with a slow voter, a dead or Byzantine producer, crashes and eleven attempts to change the epoch, and 64 in which the voter that
each epoch needs keeps restarting. **They are weak evidence for the halt's fix.** With `find_unskippable_block` disabled, 117 of the first and all of the second
still passed, so they never reach the schedule that needs it. That fix still has only unit tests, and the searches were not kept.

## Loosened tests

| Test | Verdict |
|---|---|
| The audit accepts a status that is neither ready nor stale | **Narrowed** to nodes with a producer key, which alone fetch earlier blocks. For those it stays looser than before, as their readiness requires |
| It skips the root of a block of rejections while any ticket waits | **Narrowed** to blocks with a settlement or a seed, a held request or a postponed epoch, which are the ones that write |
| Likewise for a block with a scheduled call | **Restored,** since a rejected attempt no longer writes |
| It leaves gateways out of the checks of disks | As strict: they store no block |
| A paused contract may fail as `unknown_contract` | As strict: only while the model has no active code, and the comparison stays an equality |
| A stale node may refuse a signature without naming an account | As strict for G10: that refusal reads no state |
| The flood test sent 16 requests instead of 100 | **Restored.** At its rate, 16 is the player's whole share, so a second case has a rate whose share is 100 |
| `time_in_transit_does_not_shrink_blocks` has a warm-up | **Partly restored.** Without it, the test now holds from the second turn on. The first block after a start is smaller: 382 ms of execution at a delay of 80 ms, and 189 ms at 2 s, against the limit of 400 |
| Simulated producers may skip heights | **Narrowed:** only if the block log no longer reads the skipped block, as after a snapshot |
| The fuzzer accepts 400 from `listScheduledCalls` | Needed: a schema cannot say that `key` needs `action`, or what a cursor holds. It would also accept a 400 for a valid request. Other tests cover the page and the cursor |

The tests that were replaced for this release's reliability are as strict: the audit's waits for followers and for rejoined disks, the polls behind HAProxy, the network tests' schedule,
the client's seeded jitter, the replay of a day, the row that a replayed guess is compared with, and the conformance cases that expect a refusal. The expected failure at 1 Mbit/s became an ordinary test with the same seeds.
The audit has one new exemption, for the blocks that index older accounts' keys, which do write.

## Open bugs

Each of the five has an entry, a line in the README or the known issues, and a test that is expected to fail. The one that cancels a draw needs a queue that the
assumptions of G7 exclude. Every test that the guarantees name exists.

## Not checked

No real run had a Byzantine node, a power loss, a wrong clock, a recovery, an upgrade, an archive, a sponsor or a passkey; the audit and the simulation have those.
The recorder verifies no signature or proof. No node had cores of its own, and no counter showed how many runs the workers executed ahead. It used no browser, no TypeScript or C# client, no PostgreSQL,
and no upgrade of a mirrored contract. The README's commands were not run on a fresh clone, and the figures in the documents were not measured again.
No recorded run has the commits after 02f8e228, among them a fix of the mirror and a change to how probes are sent.
