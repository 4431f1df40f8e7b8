# The promise audit

## Problem

The simulation leaves out HTTP, fjall, threads and real disks, and its checks use the node's own types, so a
mistake in a shared decoder or formula would cancel out. The audit had to judge real processes from the outside.
It was written by a model that wrote none of the node, and its checker from `docs/` and the OpenAPI document.
Only the `arcade` transfer rule came from source code.

## Decisions

| Question | Chosen | Alternative, and why not |
|---|---|---|
| Where the chain comes from | Raw blocks, decoded in Python | JSON blocks cannot be checked against block ids and commitments |
| Who sends 4,000 a second | `bench`, beside 16 recorded clients | The Python recorder already takes half a core for 21 nodes. All of `bench`'s receipts are still checked in the chain |
| How the checker learns of a restart | A refused connection proves that the next answer is from a later process | A fault log needs synchronized clocks, which some faults break |
| What "stale" means | Below the node's own earlier answers, or below what any client knew to be final when the producer was last down | "Below the newest block" is false for any partitioned node, and is not promised |
| Durability of one node | Even before it is ready, its height covers all that it confirmed | The final chain alone would hide a missing sync, because peers repair the loss |
| Dropped transactions | Some clients never resend | A client that resends hides them |
| A full disk without root | `RLIMIT_FSIZE` on the running process, which also tears a write | `min_free_bytes` stops the node before any write fails. A real full disk was tested on separate machines |

Two controls show that the audit can fail. Unit tests break each promise in a valid record. And rolling back the
disks of all nodes, which is beyond the fault bound, gave 79 violations of P1, 213 of P2, 147 of G2 and 168 of G5.

## Runs

| Where | Load | Faults | Result |
|---|---|---|---|
| One machine; 4, 7 and 21 producers; 9 runs over 7 seeds | 100 to 1,000 a second | Every kind once: 15, later 17 | Passed |
| One machine, 4 producers | 1,000 a second, 1.05 million receipts | 80 | Passed |
| One machine, 4 producers | 4,000 a second, up to 66,000 pending on one node | 6 | Passed |
| One machine; `--faults corrupt_files --rounds 15`; seeds 4 and 5 | 100 a second | 45 damaged files each | Both failed; both pass after the fix below |
| One machine; 4 and 7 producers | 100 a second | 12 restarts of all nodes with `f + 1` old or empty disks | Passed |
| 21 two-core virtual machines | 4,000 a second for 310 s, 1.25 million receipts | Power loss on 1, on 7 and four times on all 21, once with disks at 200 IOPS; partitions of 6 and of 10; 6 pauses; 5 clock jumps; a full disk; 3 old or empty disks | Passed |
| The same, at commit `0d0d851` | 4,000 a second for 270 s, 1.09 million receipts | A replaced machine; power loss on all 21; 6 pauses; 5 clock jumps; a full disk; 3 old or empty disks | Passed |
| The same, at commit `ae5ec18` | 4,000 a second for 246 s, 987,146 receipts | 6 pauses; 5 clock jumps; a full disk; 3 old or empty disks; power loss on 1, on 7 and on all 21; a partition of 10; a one-way partition of 6; all disks at 200 IOPS for 20 s | Passed |
| The same, at commit `e216098` | 4,000 a second for 239 s, 961,668 receipts | As at `ae5ec18`, with every clock jump lasting 12 s | Passed |
| The same, at commit `6df6405`, with four worker threads on 7 nodes to enable parallel execution | 4,000 a second for 565 s, 2,177,918 receipts | 3 pauses aimed at the leader and 6 at the next leader; 5 clock jumps for 12 s; a full disk; 4 old or empty disks; a partition of 10; a one-way partition of 6; power loss on 1, on 7 more before it returned, and on all 21 with disks at 200 IOPS. The fault script restarted 18 of those 80 s late | Passed. `bench` lost none. It had 91,409 refused with `expiry_too_far` after that outage, which with their 240 s lifetime exceeded the limit of 300 s |
| The same and two followers, at commit `79f8da5` | 4,000 a second for 216 s, 865,966 receipts | Pauses of 6 producers and a follower; 6 clock jumps for 12 s; a full disk, which `min_free_bytes` detected; old or empty disks on 6 producers, and both on a follower; power loss on 1, on 7 and on all 23; a partition of 10; a partition of 5 producers and a follower, in which the other follower restarted 11 blocks ahead of them | Passed. That follower stayed unready until the partition ended. All 862,380 transactions of `bench` became final, with a median of 472 ms, a p99 of 34.7 s and a maximum of 59.2 s, after three quorum losses in 40 s |

Checking 1.25 million receipts takes 93 s on one core.

## Findings

**A truncated state file gave an unclear stop.** fjall reports some damage to its own files as an I/O error, so the
node stopped at every start with `storage failure: Invalid argument`, which no runbook covers. A sweep over every kind
of file, deleted, truncated or with a flipped bit, gave that kind of message in 19 of 164 cases, and no wrong answer.
These errors now count as corruption, and the node rebuilds its state from the block log.

**Losing a quorum costs more than losing everything.** We expected the restart of all nodes to be the slowest recovery. In
six runs on a shared machine, every node had four new blocks 0.5 to 3.5 s after it, but 2.9 to 6.7 s after the restart of
more than `f` and fewer than all producers. With `f` dead and one more wiped, the chain took 4.4 to 8.9 s (12 cases). The
probable cause is the rejoin gate's wait before it releases a nullify vote; that was not confirmed.

**A backlog drains slowly.** In the first run on separate machines, the outages
followed each other faster than the default budget's spare 2,000 a second could drain them. The median latency was 15 s and
the maximum 211 s. Nothing was lost, because the audit's transactions live 240 s. With the clients' default of 60 s, some would have expired.

At `ae5ec18`, nothing became final for about 25 s during two consecutive 10 s partitions. The second muted only six
producers, but two more had clocks a day behind, which probably left no quorum. Slow disks followed. All 982,827
transactions of `bench` became final, with a median of 478 ms, a p99 of 45.7 s and a maximum of 53.9 s.

**The clock jumps on separate machines did not last the intended 12 s.** The fault script timed its steps with
bash's `SECONDS`, which follows the wall clock. So the two jumps a day forward were undone at once, and the two
a day back never. Before the run at `ae5ec18`, two machines were two days behind, so the earlier runs were presumably
affected too. That run began with corrected clocks, kept the script, and added a forward jump of a day for 10 s
on two machines. Two other producers stayed a day behind from about 35 s to the end.

The script now uses `/proc/uptime`, and at `e216098` all five jumps were undone after 12 s. In that run, finality
stopped for the partition of 10 and resumed during the one-way partition, which supports the explanation of the 25 s
stall above. All 957,123 transactions of `bench` became final, with a median of 452 ms, a p99 of 26.6 s and a maximum of 33.9 s.

## Protocol 2, epochs, keys and deployments

The audit had passed on b1a3053, which rewrites final blocks (faults A1, A2), because no fault changed the producer set. The
extension was again written from the docs by a model that wrote none of the node. Its decoders and the exact resource charge
matched the node at the first run, so the specification of version 2 was enough to implement them.

| Question | Chosen | Alternative, and why not |
|---|---|---|
| How to reach A1 on two cores | Replace `n − 2f` producers, then wipe the retired ones and `f` more: 2 standbys for 4 producers | Growing from 4 to 10 needs 11 processes. The run on separate machines grows from 7 to 21 instead |
| Key changes and deployments | Recorded clients make them all the time, so they meet every fault | As faults of their own they would only run on a healthy chain |
| Which code ran, without running WebAssembly | A 261-byte module that returns its own last 8 bytes | Equal state roots would also hold if every node activated it a slot late |
| When an answer must be marked stale | 6 s after any client first saw its block confirmed | The node's `age_ms` is the thing under test, and it was wrong (below). Block time fails under clock jumps |
| A2 without losing a block | Partition first, and wipe only once a follower has the highest block that any node reports | Killing a running chain can lose the last block legitimately, and the checker would need an exemption |
| The upgrade | The default run starts on version 1 and switches after a quarter of the faults | Two runs would double the time |

**The control.** `METERCHAIN=<b1a3053> scripts/audit run --rate 100 --faults change_producers_and_lose_disks` fails with 34 violations
of P1, 861 of P2, 26 of G2 and 301 of G5: three wiped nodes finalized a second chain from height 1 and gave receipts from it. Every node
was ready at the end and `verify` passed, so only the record shows the fork. That release also violates G10 with every answer, since it
has no such headers.

**A wrong check.** Seven `invalid_signature` refusals were reported as unjustified. Each was a session key that expired in the slot of the
node's last final block, so no later block could have held the transaction. The check now judges the key at the next slot, and
`test_session_key_is_refused_only_if_no_later_slot_accepts_it` pins both sides of that boundary.

**A promise that changed.** A lagging follower now reports a certified block's receipts before it stores the block. The check that a node
restarts with all that it confirmed therefore no longer counts a follower's receipts, only the heights that it answered from. It is unchanged for
producers, a ready follower must still be past its own receipts, and every receipt must still be in the final chain.

### Runs

On separate machines, 21 two-core virtual machines ran 7 producers, 14 standbys and 3 followers, with 60,000 accounts and `arcade` at 4,000 a
second. The chain started on version 1. The schedule was: grow to 21 producers in three epochs; kill all, wipe 6 of the first 7 and start them 8 s
before the rest; upgrade with 4 nodes down; redeploy `arcade` with 7 paused; retire 3 producers; kill all and wipe those, 3 more and a follower,
again started first; add the 3 again; kill 8; move 6 clocks by a day; restore 2 old disks.

| Where | Build | Further faults | Result |
|---|---|---|---|
| One machine; seeds 0, 1 (debug build on two cores) and 2 (7 producers) | Before `ad1cbd0` | All 22 | G10 failed with 30, 178 and 154 answers. The other promises held |
| One machine, seed 0 | The same, later | Ended at the 14th | G9 failed: a restarted node panicked |
| Separate machines; 1,763,107 receipts, 57 deployments, 97 key changes | The same | Power loss on one machine and on all; partitions of 10 and of 5 machines | G10 failed with 440 answers. The other promises held. `bench` lost none; median 366 ms, p99 19.8 s, maximum 24.6 s |
| Separate machines; 1,441,462 receipts | The same, later | Power loss on all, and again 8 s later | G10 failed with 396 answers. The other promises held. `bench` lost none; median 377 ms, p99 19.8 s, maximum 23.2 s |
| One machine, debug build, seed 0 | With the fixes of `ad1cbd0` | All 22, in 4 min 13 s | Passed |
| The same, seed 3 | The same | Six restart and disk-loss faults, twice each | Passed |
| One machine, two cores, seed 1 | `ad1cbd0` | All 22, in 4 min 44 s | Passed |
| Separate machines; 997,465 receipts, 31 deployments | `ad1cbd0` | None. The schedule ended after "kill 8", so this build has had no power loss, partition, clock jump or old disk there | Passed. `bench` lost none; median 386 ms, p99 20.6 s, maximum 23.2 s |

### Findings

**A node that had just started called an old block fresh (G10).** The age estimator has no reference until a block arrives on time, and dated
the first one "now". With the chain halted, a restarted producer was ready on its stored block, reported an `age_ms` of under 5,000 for a block up to
17 s old, and refused transactions as `allowance_exceeded` from it. Our first proposal, to wait for a block above the stored one, would have been too
narrow. On separate machines, where a catch-up takes 25 s, wiped nodes became ready at the height that they had polled at their start, and reported
an age of 30 ms while 18 blocks behind. Since `ad1cbd0` a node serves clients only from a block that was made after its start, and once no peer is ahead.

**A restarted node panicked with `BindFailed` (G9),** once. The mesh tested its address by listening on it and then listened again. The
probable cause is a compiler process that was forked in between and still held the first socket; that was not reproduced. `ad1cbd0` makes the test before
any process is started.

## Power loss at `87f2ba9`

The run at `ad1cbd0` had no power loss, so a model that wrote neither the node nor the checker repeated it once at `87f2ba9`, with the same
machines and load, and seed 11. The recording lasted 371 s. The schedule up to "kill 8" was the same, compressed to 223 s. Four steps followed, all on
protocol version 2 with 21 producers, and each with a restart within about 4 s:

1. Power loss on one producer's machine.
2. Power loss on seven machines within 5 s, which removes the quorum.
3. Power loss on all 21 machines at once.
4. Power loss on all, and again about 3 s after the restart, during recovery.

After each step, the producers that were polled 9 to 12 s after the restart (one in step 1, otherwise all) were ready and had new blocks.
**All 16 promises held, with no violation** in 1,495,803 receipts, 707 blocks, 6 epoch changes and 51 deployments.
All 1,488,672 transactions of `bench` became final, with a median of 393 ms, a p99 of 21.9 s and a maximum of 24.7 s.
`verify` replayed 652 blocks to matching roots. No node logged a panic or corruption.

| Promise | Checks | Promise | Checks | Promise | Checks | Promise | Checks |
|---|---|---|---|---|---|---|---|
| P1 | 16,256 | P5 | 1,516,260 | G4 | 24,687 | G8 | 1,879,941 |
| P2 | 394,826 | G1 | 1,573,245 | G5 | 88,654 | G9 | 24 |
| P3 | 2,991,606 | G2 | 1,690,738 | G6 | 3,051,637 | G10 | 125,508 |
| P4 | 284,955 | G3 | 7,960 | G7 | 1,418,440 | G11 | 1,564,124 |

`--damaged-disks` exempts a node from the check of its own disk for the whole run, which would have included the power losses of
the seven nodes that were wiped earlier. We therefore also checked the record without that option, and with the times of the two wipes in `faults.jsonl`.
That added 935 checks of P1, and passed too.

**A power loss on a busy disk drops very little.** As a control, a loop on each machine appended to a file on the data disk every 100 ms and never synced it.
The first power loss of step 4 dropped one of about 32 appends on 13 machines, and none on the other 8. The probable cause is that the node's frequent syncs commit the ext4
journal, and other files' appends with it. So the run shows recovery from a real loss of the last writes, but it would probably miss an omitted sync.
The evidence against that remains `power_loss_at_any_operation_loses_nothing_acknowledged` and `scripts/plant-faults`.

This run had no partition, clock jump or old disk, and no power loss on protocol version 1.

**Review of the session key check (`fd35e7e`).** The change agrees with the protocol. A session key is valid while `slot ≤ expiry_slot`, and rule R1 puts every
later block at least one slot after the last final one. The check accepts one more refusal than before, that of a key which expires in the slot of the node's last block,
and no block could hold that transaction. Transactions in blocks are still judged at the block's own slot. The unit test fails with an offset of 0 or 2
slots in place of 1. As before the change, the checker does not report a node that answers `pending` for an expired key; it only requires that no block holds the transaction.

## Protocol 3, sponsors, roles, owed calls, feeds and the archive

Release 0.2.0 passed the audit, yet it lost prizes, let a sponsor pay other contracts' debts and served an abandoned branch. The
checker modelled none of these. A model that wrote none of the node extended it from the docs, with the promises G12 to G16.

| Question | Chosen | Alternative, and why not |
|---|---|---|
| What makes calls after a draw | Two small contracts in WebAssembly text. Prizes have 62 bits, so about every eighth payment overflows, and the bank writes the wrapped sum before it aborts | The example contracts need the Rust toolchain, and the checker would have to model all their rules |
| "Paid exactly once or still owed" | A state for each call id, compared with every receipt, retry, listing and the dump | Sums of announced and paid amounts hide a double payment beside a lost one |
| A debt that a sponsor could collect | An action whose event costs about 260 µs more than its `max_cpu_us` | A debt of a few µs fits in the fuel band, where no checker can see it |
| A feed's check | One subscriber's blocks from all its connections must equal the matching blocks of the final chain, up to its end | A check for each connection misses a gap between two, and a feed that stops |
| Recovery below the archive | A separate run of 60 s on a backfilled chain, recorded from the resumption on | As a fault of `run` it would need 2 minutes for its packs and 5 for the expiries, and every check would need branches |
| Existing clients | Unchanged; the new scenarios have 16 threads of their own | Sharing the threads would have thinned out the old workload |

**The control.** `recover` on release 0.2.0 first gave only one violation. That release had imported the abandoned blocks again from the
archive and continued from them, and the checker had ignored every block that the final chain kept. It now requires that they
stay abandoned, and 0.2.0 fails with 203 violations of G16 and as many of G7. The other new promises have only unit tests as controls.

**The docs were enough for the formats and the prices.** Every decoder, the resource charge and the sponsors' windows matched at the first run.
They did not give the error codes of refused delegates, what a block does with a banned sponsor, whether a revocation clears a role's usage,
or the order of owed calls, and `consensus.md` still sorted leaders by key. We guessed one wrongly: banning the operator is `invalid_arguments`.

**A wrong check.** A follower that had installed a snapshot answered `history_unavailable` for an expired transaction from before it, as
documented, and the checker demanded `final`. Only a run of over 240 s with two followers gets there. The check now accepts that
answer only after the expiry and for a block below the node's `first_height`.

### Findings

**A final transaction was `unknown` while the archive was not linked (G5).** A follower that starts from a snapshot knows the ids of the last 600 slots. When
one was resent, the search for its receipt failed in the archive, and the answer fell back to `unknown`. That is safe, but the docs promise `final`. It now is, with the error in place of the receipt.

**An archive that was not linked yet gave 500 `internal_error`,** and one error in the log for each request: 290 in 10 s. It is now 503 `archive_unavailable`.

**A sponsor's past history changed (G16).** A rejected transaction that named a sponsor was listed only while that account had an offer or had paid once.
Always listing it would make every account's history read the packs of 0.2.0 whole. A sponsor's history now has only what it paid for, and the checker requires exactly that.

**Blocks stayed small after consecutive lost views,** at `ff0d005` in three regions with 1% loss. A partition cut off six consecutive leaders for 10 s.
Blocks fell from about 2,000 transactions to 124, 71 and 672, and averaged 684 for 16 s. After a further halt of 8 s they averaged 1,840, which is still below the load.
A restart of all nodes brought 4,000 to 10,000 under the same loss. No promise broke, but the median latency reached 61 s. The probable cause is the link limit that lost views lower,
whose minimum holds about 60 transactions; that was not confirmed. We first read `bench`'s count as a throughput of zero, but it counts a batch only when all of it is final.

### Runs

| Where | Build | Load and faults | Result |
|---|---|---|---|
| One machine, 4 producers, seed 0 | `7400bb0`; and a debug build of about that commit on two cores, in 5 min 31 s | 100 a second; all faults | Passed |
| One machine, 7 producers, seed 2 | `7400bb0` | 1,000 a second; all faults | One violation of the wrong check above. The record passes the corrected one |
| One machine, 4 producers, seed 5 | `50d31cb` | 1,000 a second; all faults | Passed |
| One machine, 4 producers | 0.2.0 to `7400bb0` | 100 a second; one node after another upgraded, then protocol 3 | Passed |
| One machine, 4 producers, seed 9 | `b95195a`; `ff0d005` | 300 a second; all faults | G16 failed with 3 answers; passed |
| One machine, `recover` | Before `35fb060`; `b95195a` and `ff0d005` | 100 a second | G5 failed with 3 answers; passed with 4 and 3 such answers |
| 21 producers and 8 followers on virtual machines; 983,067 receipts | 0.2.0 to `eb5ac9c` | 4,000 a second for 244 s. One node upgraded every 2 s, then protocol 3. Then round trips of 80, 120 and 160 ms with 0.1 to 1% loss; power loss on 6; a partition of 7; a one-way partition of 6; power loss on all, twice on the producers within 6 s, and on the followers | Passed. `bench` lost none; median 547 ms, p99 23.0 s, maximum 26.6 s. Sampled every fourth second, the p99 stayed below 620 ms during the upgrade |
| The same machines; 1,711,739 receipts | `ff0d005` | 4,000 a second for 424 s, the first 300 s without faults. Then the same regions with 1% loss; power loss on 6; 5 paused for 7 s; partitions of 6 and of 10; power loss on all with disks at 200 IOPS | Passed. `bench` lost none of 1,697,319; median 388 ms, p99 59.1 s, maximum 68.2 s |

## Not covered

The audit sees a double vote only if a peer logs it. Byzantine producers exist only in the simulation. No producer's key is replaced
during a run. Feeds are followed over WebSockets only, exports and totals are not checked, and the archive is a directory that only `recover` uses.
No contract reaches the prices that version 3 adds for large values, deep keys and large modules.
It does not observe the order of votes and disk syncs: it passed at `ae5ec18`, which had the early finalize vote that
the simulation found and `e216098` fixes.
