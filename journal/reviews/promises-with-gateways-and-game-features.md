# The promises with gateways and game features, checked from outside

A model that wrote none of the code recorded a client of its own while real nodes failed, and checked the record against each promise. It also read
the early votes, the gateway's verifier, the ticket queue and the changed tests. The records show no lost data and one wrong answer, a status.
Reading found a halt and a forgery, neither of which a run reproduced. Both are fixed.

## Promises

The checks of [the previous review](promises-after-the-redesign.md) ran again. These are new:

| Source | Promise | Check |
|---|---|---|
| G17 | A scheduled call runs once, in order and not early, and is never skipped | A serial model predicts each attempt, its error, its backoff and a counter that it returns. A block may leave a due call only after its mandatory share |
| [Deferred draws](../../docs/reference/deferred-draws.md) | Each ticket is settled once, in order, with one seed | The model derives ids and random bytes from the recorded signature, and follows a count of open stakes. None is open at the end, and a recovery changes no draw |
| Several calls | All or none | Up to eight calls on two contracts, of which some abort, overflow or are paused. The model predicts each return value and `failed_call_index` |
| G11, G12 | A key or an offer covers only its list | No call outside a list runs, and none inside is refused for it. No passkey assertion runs with a wrong challenge or type, a high `s` or an unverified user |
| [Sockets](../../docs/reference/websocket.md#authentication) | Only the account's key authenticates | Another key, another name and an earlier challenge are refused |
| G15 | Rows are those of one final block, with each change or a snapshot | 14 subscribers of 7 queries move between nodes and gateways. Their rows equal a producer's HTTP answer at each height that a snapshot does not skip |
| [Gateways](../../docs/operations/gateways.md) | They answer as a follower does | Receipts equal the block's in every field. Reads, statuses and six feeds equal the chain |
| G5 | A ready producer has its history | Four producers are emptied one by one, each once the previous one is ready. Each then serves block 1 |

## Runs

A network had 2 or 8 cores of a busy machine, so no timing here is a measurement. Every run had two gateways and all of the clients above,
which in an upgrade start around the switch to version 5. It ended with `meterchain verify`.

| Runs | Faults | Last commit | Receipts | Answers | Scheduled attempts | Settlements |
|---|---|---|---|---|---|---|
| 2 on gateways and followers | 19: kills, pauses, partitions, empty disks, and outages longer than a follower replays | f93ff25f | 18,428 | 30,169 | 2,484 | 2,045 |
| 3 on five producers, one of which leaves and in two runs returns | 24, and a slow link and disk | 83f889ef | 20,753 | 33,623 | 2,891 | 2,276 |
| 2 with two recoveries each, which abandon final blocks | 8. One gateway is paused throughout the second recovery | 7f171546 | 11,748 | 20,171 | 2,227 | 2,003 |
| 2 with 10 producers in four regions | 6: a region is cut off, killed or paused | 7f171546 | 15,569 | 23,436 | 1,691 | 1,430 |
| 2 with 136 epoch changes and heavy blocks | 14 series of partitions that end with a kill, while one producer runs a quarter of the time | 7f171546 | 24,542 | 40,205 | 2,398 | 2,072 |
| 2 with bursts of 5,760 timers and tickets | 22, with redeployments that remove and restore a watched table | 83f889ef | 60,074 | 29,325 | 26,375 | 17,987 |
| 3 upgrades from 0.4.0, node by node and then to version 5 | 54 | f93ff25f | 110,319 | 147,687 | 1,573 | 1,274 |
| 16 in total | 147 | | 261,433 | 324,616 | 39,639 | 29,087 |

Gateways gave 69,653 of those answers, and 9,156 whole receipts. The records also hold 15,440 transactions of several calls, 2,275 of a passkey, 12,237 refusals
for a scope or an assertion, 761 authentications of which 372 had to fail, 15,087 states of row subscriptions and 8,859 reads of rows.

Two more runs on 4fd51f6e, which has all fixes, repeated the recoveries and the five producers: 12 faults, 12,254 receipts, 19,972 answers and no violation.

The checker reported each of five faults planted in a record: a skipped timer, a second settlement, a lost change of rows, a lost block of a feed, and a call
beyond its scope.

The two runs on readiness used a build from before 7460610b. Six earlier runs of the other scenarios do not count. Five used that build, whose API did not yet show
leading calls, which the model needs. In the sixth, the slow producer
ran 15% of the time and stayed behind while the chain advanced, and the scenario waited for it. The later runs give it 25% and wait for it only when a quorum needs it.
The arcade of 0.4.0 has no table `leaderboard`, so two subscribers of each upgrade correctly got `not_found`.

## Findings

| Found by | Finding | Result |
|---|---|---|
| Reading | With early votes, a voter that had cancelled or restarted its replay of an epoch's notarized last block never resumed it, because a repeated proposal has no stream. If the view had no nullification, one more crash halted the chain | Fixed in 9f0e34ef |
| Reading that fix | It took an unseen nullification for an endorsement, so a faulty leader's slow block could occupy a voter for minutes | Fixed in 82e05215 |
| Reading the second fix | 64 lost views evicted the notarization, which cancelled each new attempt at once | Fixed in 2507abd1 |
| Reading | A running gateway accepted any height under any known epoch, so a faulty follower with a quorum of retired keys could forge receipts and rows | Fixed in 4e1afe90 |
| Runs | A starting gateway reported height 0 with a wrong block id and a state root of zeros, marked as stale | Fixed in 8cc4478c, and absent from the six later runs |
| Runs | Raw blocks became private, which stops a backup job of 0.4.0 that uses the public address | The changelog has the upgrade step |
| Runs | A sole producer that is restored from a snapshot makes blocks, but is not ready until one of its seeds answers | Safe, and now documented |
| Runs | In three records, 35 refusals that depend on the state came in responses with `Meterchain-Stale: true`, at the time of a pause, a partition or a throttled link | Not explained. The node may have been stale at another moment of the request than the admission, which would keep G10. No record shows the block's age |

The review found no new way in which a draw's outcome decides whether it stands. A notarized view does not expire early, and a skip still uses nothing of the previous view.

## Changed tests and promises

Up to f93ff25f, the guarantees lose no promise. P4 now says that a rejected scheduled call stays pending, which is a write, and G12 and G15 are stronger.

| Change | Verdict |
|---|---|
| The audit accepts a status that is neither ready nor stale, if `first_height` is above 0 | Looser, as the new readiness requires. Ready and stale still fails. The end state is stricter: producers need block 0 without an extra wait |
| The audit's `fill_disk`, `halt_chain` and local durability leave gateways out | Right, since they store no block |
| The audit does not compare the root of a block of rejections while tickets have records | Looser in those blocks, which can write the queue's records |
| Nor that of a block with a scheduled call | Right: a rejected attempt writes its backoff, and the model compares its queues with the dump |
| A paused contract may fail as `unknown_contract` | Only while the model has no active code for it |
| A stale node may answer `invalid_signature` with empty details | Right: in the one record examined, only passkey signatures got that form, and each refusal for a key or a scope named the account |
| `archive_restore` waits for a writer's restart before the archive returns | The assertions are the same |
| The client's pauses under overload are 3,333 to 5,000 ms at the limit, not at least 5,000 | A changed behaviour, and the test is now exact |
| The reveal example is no longer compared with the guide | The guide's new example is |
| Two known issues of the API | Now ordinary tests |

## Not checked

No run had a Byzantine producer or follower, so none had a notarized invalid block. The fixes of the halt have unit tests, and the review saw no simulation of it.
The recorder does not verify threshold signatures, and relies on `verify` for them. It used no browser, no TypeScript client, no slow reader and no ticket
that was over five minutes late.
