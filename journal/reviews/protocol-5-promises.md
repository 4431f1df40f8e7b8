# The promises of protocol version 5, checked from outside

A model that wrote none of release 0.5.0 listed the promises that its changes touch, recorded a client of its own while
real nodes failed, and checked the record. It found two wrong answers, both now fixed, and one limit that the manual lacked.

## Promises

| Source | Promise | Check |
|---|---|---|
| P1, G5 | No final block is lost or reordered, except above the height of a recovery | Each status and receipt equals the block of the incarnation that its response names. Each recovery keeps its block |
| P2, G1, G12 | All nodes have one root, and each bill is charged once | `verify` on all nodes. The payers' windows and the balances are recomputed from the blocks |
| P3 | No call reads a time below a stored one | The time readings of the whole branch ascend, and each is within its block's slot |
| G2 | At most one copy of a call runs | An id occurs once on a branch, with the terms of a copy that was signed |
| G3, G4 | `expired`, and a `wrong_incarnation` that is not retryable, are for good. Pending bills return to zero | No such transaction is in a block. Every pool ends empty |
| G9 | Nodes recover unaided, and a machine that missed a recovery halts nothing | After each fault, all other nodes are ready and have two new blocks within 90 s |
| G12 | Only a sponsor is overdrawn, by one call's resources | A charge that differs from the bill equals `resource_us` and has a sponsor |
| G14 | An owed call takes effect once, also from a digest | The owed list and the callee's counter equal a model's |
| G16 | No lost transaction runs again, and a position of an abandoned branch gets an error | Lost bytes are resent. Streams, subscriptions, cursors and minimum heights must get `branch_abandoned`. The archive restores the live branch |
| [Account bases](../../docs/reference/protocol.md#account-bases) | A pending change never undoes a later one | A model predicts each `stale_account_change`, and the last allowances and keys |
| [Upgrading](../../docs/operations/upgrade.md) | A chain of 0.4.0 upgrades under load, and its commands keep working | All of the above, and the exit codes of those commands |

## Method

Each run had 4 producers, 2 archive writers and a follower, with 4 worker threads each. Up to three runs shared four
cores, so no timing here is a measurement. The binary was a development build of c56d99ae with the change of 0865b44b, except that the second run below
used 8b37d37f. The client was written from `protocol.md` and `api.md`, and shares no code with the node or the audit.

It sent about 40 calls a second, each as 2 to 4 copies with other limits, sponsors or keys, to random nodes and with lifetimes of 2 to
590 slots. It also raced delayed changes of allowances and of a session key, played a game whose two 16 KB calls went to a mostly paused
contract, and retried the owed calls from two accounts at once.

The faults were SIGKILL of two or all nodes, SIGSTOP, partitions with and without a quorum, partitions that change within a second,
empty disks, clock steps on one or all nodes, recoveries and node upgrades. Forgotten machines kept their disks and the network key.

| Run | Signed copies | Receipts | Answers checked | Faults |
|---|---|---|---|---|
| Version 5: a recovery after a step of 1 h, one from an older backup, and a return to the first resumed branch. Forgotten: a producer, a writer, and a running follower that is cut off | 28,088 | 7,374 | 51,126 | 21 |
| Version 4: a recovery with the full wait after a step of 10 s, and one from an older backup with `--last-slot 0` after a step of 1 h | 22,322 | 6,674 | 36,441 | 14 |
| Version 5: a recovery from a snapshot below the archive, while a forgotten writer and a follower keep running | 13,694 | 5,329 | 23,036 | 7 |
| The same on version 4, where that follower runs 0.4.0 | 13,242 | 6,499 | 23,882 | 7 |
| A chain that 0.4.0 has resumed: a recovery, the switch to version 5, a recovery from below it, and the switch again | 20,435 | 3,867 | 23,853 | 7 |
| 0.4.0 upgraded node by node with faults in between, and then to version 5 | 21,198 | 9,058 | 42,860 | 21 |
| Version 5, with `bench` at 2,000 transactions a second, of which none was lost | 15,400 | 204,990 | 29,376 | 16 |
| Total | 134,379 | 243,791 | 230,574 | 93 |

The records hold 13,309 final ids with several copies, 1,922 predicted verdicts on changes, 158 overdrafts, 29 payments from a digest,
14,652 submissions of old bytes after a recovery and 164 requests with an old position. Seven commands of 0.4.0 ran 71 times each, and failed
only while all nodes were down. Seven violations that were planted in a record were all reported.

## Violations

| Violation | Found by | Fix and test |
|---|---|---|
| Under version 5, a file with a digest and `--valid-from` lifted a later ban and a later pause. The revision was frozen, and the slot `expiry − 600` does not cover the time between the signature and the lifetime | Reading, then a devnet with the commands of 0.4.0 | The [revision advances](../decisions/protocol/change-slots.md) under version 5 too. `digest_undoes_no_change_from_before_its_lifetime` |
| A follower that was cut off during a recovery answered submissions that named the new incarnation from its abandoned blocks: 150 times `expired` for an id that ran, after a clock step, and 133 times with the receipt of the lost copy | Reading, then a first attempt at the first run | It gives the retryable `wrong_incarnation`, and the repeated run had neither answer. `node_that_missed_a_recovery_decides_no_transaction_of_the_resumed_chain` |

The same follower still answered 26 lookups by id with `expired`. An id names no incarnation, so the node cannot know better. Those
answers were marked stale and named the old incarnation, which tells a client to discard them. `guarantees.md` now states this limit.

The first run and the upgrade were repeated on 19b5f0b7, with 7,924 and 8,945 receipts. They showed only that limit, in 25 lookups.

## Observations that break no promise

- With `--last-slot 0` on version 4, 481 lost transactions ran again, as the manual warns. With the wait, none did.
- On version 4, the first blocks took 33 to 40 s when two of four producers had run `chain resume`, and 6 s when three had. On version 5 they took 5 to 7 s.
- An empty producer waited 30 s before it took a snapshot, when its only peers had started from one.
- `Last-Event-ID` of a block that is ahead in height and slot got its error after 5.5 s. A `status` event with that id can come first. The
  first version of the probe read only that event, and reported four violations that were none.

## Not covered

More than 4 producers, separate machines, slow links, overload, power loss, S3, pruning, Byzantine producers, changes of the producer set,
an operator with several or replaced keys, two recoveries with one number, submissions over WebSockets, the TypeScript client, and
whether draws can be cancelled. The players' windows with their sponsors were not recomputed, and no allowance was near its limit.
