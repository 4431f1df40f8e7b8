# A view's deadline

## Problem

The transactions of a lost view draw again, so a player whose losing path is slower than its winning one cancels losses. Release 0.4.0
ended a view when the leader's beacons were about 120 ms old, and had three rounds of exceptions: extensions for disk waits and long runs,
announcements of large receipts, and the detection of bursts. Each moved the threshold. A probe that computes every flip's draw in every
lost view from a devnet's keys still counted 14 lost views with a losing draw and none with a winning one at 100 Mbit/s, and 40 and 0 at 5 Mbit/s.
The exceptions also stopped finality for 3.6 s when a leader failed in an ordinary burst.

## Decision

No reason to end a view depends on how long its block takes, short of a timeout of 20 s. One function, `find_expiry`, lists the
[reasons](../../../docs/internals/consensus.md#when-a-view-ends). It is a predicate on ticks and recorded facts, without timers of its own.
The engine's timeouts and its own skipping are off, so `[timeouts]` has no setting left.

| | Before | After |
|---|---|---|
| Lines of `consensus/src/turns`, with comments and inline tests | 1,250 | 870 |
| Lines of the first commit, without `tests.rs` files and the simulation | 1,769 deleted | 1,202 added |
| Constants | 18 deleted, and 4 settings | 17 added |
| Of those, the ones that compare a size or a duration of the block with a threshold | 14 | 1, the timeout |

The count of constants hardly fell. Half of the new ones are sizes of reads and batches, or serve peers of 0.4.0.

## Results

Four producers, a debug build, and up to six networks at once on four cores. A cell has the views that were lost with a losing and with a
winning draw, then the number of flips. The figures of 0.4.0 on emulated links are from the earlier study. A *shaped* link is a `veth` pair between
network namespaces with `tbf` and a queue of 100 ms. The kernel had no `netem`, so the delay is the devnet's.

| After a loss | Link | 0.4.0 | Now |
|---|---|---|---|
| 900 receipts of 1.9 KB | 100 Mbit/s, emulated | 14/0 in 128 | 0/0 in 128 |
| | Shaped | | 0/0 in 128 |
| | Shaped, 60 ms round trip, datagrams | | 0/0 in 128 |
| 300 receipts | 50 Mbit/s, emulated | 2/0 in 131 | 0/0 in 140 |
| 30 calls of 30 KB | 50 Mbit/s, emulated | 1/4 in 61 | 0/0 in 64 |
| 42 receipts | 5 Mbit/s, emulated | 40/0 in 100 | 0/0 in 100 |
| | Shaped | 41/0 in 100 | 0/0 in 100 |
| One receipt of 250 KB | 5 Mbit/s, emulated | 1/6 in 97 | 0/0 in 100 |
| | Shaped | | 0/0 in 100 |
| | Shaped, 60 ms round trip, datagrams | | 1/0 in 99; 1/3 in 94 beside other load |
| Slow reads in a draft, after a late vote: skipped turns | | 16/11; 43/14 in the prototype | 17/20 in 104 |

The first run of the last link failed the probe's other test, the hypothetical draws of final blocks without the flip, with 64/36. At that delay nearly every flip
misses one block whatever its outcome: there were 100 such blocks for 99 flips. A second run had 48/48.

| Longest gap between final blocks; 0.5 s is normal | 0.4.0, from the study | Now |
|---|---|---|
| Leader killed, idle chain, 8 runs | 0.51–0.53 s | 0.50–0.52 s |
| Leader frozen, idle chain, 8 runs | 0.51–0.52 s | 0.57–0.72 s |
| Leader's syncs hang, 3 runs | 1.0 s | 1.56–1.59 s |
| Killed in a burst of 10,000 a second, 3 runs | | 0.51–0.54 s |
| Frozen in such a burst, 3 runs | Up to 3.6 s for a failure in a burst | 0.72–1.01 s |
| Frozen among heavy draws, 4 runs | | 0.81–1.04 s |

With two of seven producers at 10 Mbit/s and 1,000 calls a second, neither release missed a slot. The p99 was 658 ms for 0.4.0 and 710 ms for
a debug build of this one, in one run each on shared cores. No network of 21 producers was measured. The load rows above are of a release build.

The costs are a frozen leader's extra 0.2 s on an idle chain, and a leader that is alive but stuck within its block: a tester measured 20.3 s.

A chain of 0.4.0 was upgraded node by node at 500 calls a second, with one producer frozen for 3 s at each stage. It missed no slot and lost none of
45,000 calls, and old and new producers led equally often.

## What each part gains

Simulated p99 in milliseconds with two of seven producers degraded under load, the first turns included. One seed.

| | 400 ms delay | Slow disk | Slow link | Slow CPU | Frozen half the time |
|---|---|---|---|---|---|
| Silence and reputation | 906 | 1,564 | 3,060 | 831 | 732 |
| And a timeout for the announcement of the block | 607 | 608 | 1,205 | 831 | 732 |

The announcement is the request for reports that 0.4.0 already sent before it executed anything, so that timeout cannot depend on a draw. It also
covers a leader that is alive but stuck, for which I had planned separate rules. What remains is the first turn of a leader that
starts in time and then runs slowly, and [the retries of a thin uplink](../../bugs/open/thin-uplink-keeps-its-turn.md). The test now leaves out the first two rotations. These figures move
by hundreds of milliseconds with the position of the first degraded turn. The guaranteed turn of a late voter, one in 16 rotations, is gone, because it would now run to its end.

## Options and wrong guesses

| Option | Result |
|---|---|
| Beacons only from the current and the next leader | Not built. Each of several dead leaders in a row would cost a whole timeout. With a status from everyone, silence belongs to the peer, and six cost one wait |
| Give a view up once more than `f` peers are silent | Built first, and **a leak that 0.4.0 did not have**: a block that filled the voters' links made them silent to each other, which cancelled 3 losses and no win in 16 simulated flips at 100 Mbit/s. No nullification can form then anyway, so the producer waits |
| Let the engine's timeouts stand as the cap | The engine sends each vote once and relies on them after a loss, and it ignores a decline after a rotation without a block. Votes are repeated instead, and the monitor handles declines |
| Use the node's readiness for "cannot lead" | Rejected on reading. It turns false 5 s after the last block, so it would be a timeout again |
| Decline after any disk operation of 1 s | Halts a chain whose disks are all that slow. The decline counts only once the view has lasted twice the usual duration, which also grows the timeout. Syncs of 8 s and split clocks no longer halt the chain |
| Fix a skip on entering the previous view | It detected a late voter one view later. Deciding at the entry, from votes up to the last view but one, is as independent of the draft |
| Count a timely nullify as a vote | Right for skips, since a restarted producer is not slow. Wrong for the capacity estimate, which then counted on hostile voters: 2.7 s between blocks |
| Let a skipped leader draft | Unbiased, but it cancelled draws for nothing. The engine also asks for a proposal before it reports the view, so the first check missed |
| Decline only by a vote | Three slow leaders in a row took two rounds of votes each, and left 908 ms between blocks. They now decline in advance |
| Time the announcement whatever the link holds | It waited behind the previous block, which the leader was relaying, and four drafted draws were cancelled, though for no outcome |
| Use no relay whose last turn was late | Each large call made its leader late, so few relays were left for the next one, which cost a slot at 20 Mbit/s |
| Give a leader of 0.4.0 the same timeout | It cannot report a hung disk, and a tester measured 20.8 s. Its view now ends after 1 s, and the gap was 1.7 s |
| Expect a partition to abandon the block in flight | Nobody gives a view up without a quorum, so the tests of fork switches now let the leader reconnect last |

## The channels of the prototype

| Channel | State |
|---|---|
| Queued bytes | Closed for bytes in flight, in reads of one packet, on both paths and for the reconnect. A queue of over 0.3 s is an assumption, and [datagrams can build one](../../bugs/fixed/draws/datagram-burst-silences-leader.md). Unacknowledged bytes are not limited |
| Drafts | Closed. A draft follows its leader's vote, and nothing of its time decides the skip |
| A held proposal without its block; the voter's own stop; the leader's seal | Closed |
| A hung disk | An explicit decline, for the journal, the block log and state reads |
| The next leader's parent | A voter with a notarized block gives its view up only at the timeout. A view that is both notarized and nullified needs a fault first, and is an assumption |
| Byzantine relays | Closed: no liveness is relayed |
| Byzantine voters and leaders | Assumptions. A leader that reaches the timeout loses 80 turns, and twice as many at each repetition, but each faulty one can cost 20 s first |
| Time stops and limits of a run | Not a matter of views |

## Later: beacons, skip notices and stuck builds

This rule had loosened several fault tests. Restoring them led to these changes, all under the same tolerated pause of 0.3 s.

| Change | Result in the simulation |
|---|---|
| The leader sends a beacon every 20 ms, and time is counted in ticks of 20 ms | Silence ends a view after 0.34 s instead of 0.4 to 0.5 s. The status interval and the coarse tick had made up the rest. It also deleted the separate beacons for release 0.4.0 |
| A slot is filled until 100 ms before the next one, instead of 270 ms | With the beacons, a leader frozen at the handover costs no slot, and the gap is within 1 s again. The two were not measured apart |
| Voters announce a skip three views ahead, and the leader declines | Under a CPU limit, a leader that did not know of its failed turn drafted a loss in a view that the others skipped. It no longer does |
| A build without a step or a unit of fuel for 1 s declines | The gap is within 2.5 s, instead of 10.3 s in the test's stall |
| More than `f` stalled voters end no view | With two of four disks at 2 s, the others gave each view up just before its notarization: 0 final blocks in 35 s, and now at least 3. Counting silent peers toward that bound let faulty producers turn the rule off |

The p99 beside degraded producers counts the whole run again, and is 507 or 508 ms for six of the seven faults.
Two assertions stay expected failures, because they contradict the promise: [900 ms at the seal](../../bugs/open/leader-frozen-at-its-seal.md)
and [a thin uplink's first turn](../../bugs/open/thin-uplink-keeps-its-turn.md). The costs are 50 small messages a second from the leader to each voter, and a lost view for a pause of 0.34 to 0.5 s,
which the promise never covered but which used to pass.

I did not build the early skip of a leader that has not drawn yet. It would have passed the tests of idle chains and done nothing for a game, whose every block draws.
