# Keep the slowest voter of a bare quorum busy

Extends [the block size controller](block-size-controller.md) and [early votes](../consensus/early-votes.md).

## Problem

Without a region, the quorum includes hosts that lose 35 or 60% of their time in stalls. At 40,000 calls a second, [such a chain fell behind](../../bugs/fixed/scheduling/bare-quorum-falls-behind.md) while its median producer was 60% idle.

Timelines of single blocks on 21 machines showed what the slowest voter waited for:

- **The next stream.** It arrives a round trip and two syncs after that voter's vote, about 310 ms. The controller allowed it 150 ms of work at the seal.
- **A wrong estimate.** Its measured slowdown ranged from 1 to 5 between consecutive blocks. Reports on a stream's start outweighed its earlier streams, and one stall dominated them.
- **A leader without a draft,** after each skipped view. There were three to seven in a rotation.

What a block leaves needs about three slots to reach another leader. A call is therefore better off in the voter's queue, which costs only its own replay time. The votes bound that queue at two blocks, since a voter needs the parent replayed.

## Changes

The figures are the worst p99 of 2 s in `measure_backlog`, with 21 producers, `--calls-per-second 800 --available-percents 65,65,65,40 --sync-ms 15`, and one seed. *Six lost* is `--lost-region 0 --call-time-us 440`, where the
slowest voter needs 88% of its time. *Five lost* is `--lost-region 1 --call-time-us 650`, where it needs 80%. Each row includes the earlier ones.

| Change | Gain |
|---|---|
| A block may hold three round trips of replay, and seals once it has them. Earlier streams weigh as much in the estimate | Six lost: 5.5 to 3.0 s, and above 2.5 s for 2 s instead of 12. The weight was not measured by itself |
| A draft starts across the views of absent and declining leaders | Six lost: 3.0 to 2.2 s. Five lost: 4.8 to 3.1 s |
| No fetch of a block whose stream waits in the node's own queue | With 13 producers at 88%, in two builds a few commits apart: 7.2 s and rising until the return, to 3.2 s. On real machines, the slowest voter requested 20 blocks in one run and none in two others |
| A lagging voter replays its waiting chunks together | Not measured. The ledger took one chunk for each step, so its longer batches never formed. A simulated node has one thread |
| A distant quorum may store a block for a round trip longer | Not measured. Stalled stores had limited 17 of 54 blocks on real machines |
| The forecast drops the latest voters first | Not measured. By name, it could keep a returning producer in place of a slow one that the quorum needs |
| What arrives during a step that drains the queue postpones no seal | Not measured by itself. Distant leaders sealed 25 to 110 ms late in most turns, since 32 calls arrive in 0.8 ms |

The links get no such slack, because their queue delays the vote itself. With no distance, no limit changes.

A draft now runs for several views. The votes for its parent are therefore rated only once a later block is proposed, or a slow draw could make its own leader late and cancel itself.

## Results

The worst p99 of 2 s, and the worst from 14 s after the cut until 6 s after the return, in seconds. Three seeds each. *After* also has [busy hosts that decline](../consensus/busy-hosts.md) and the new admission control.

| Case | Before | After |
|---|---|---|
| Six lost | 5.5, 3.9, 4.6; then 1.8, 1.1, 1.1 | 3.6, 2.7, 2.2; then 2.2, 1.6, 1.9 |
| Five lost | 5.8, 5.5, 5.8; then 1.7, 2.3, 1.9 | 2.4, 3.3, 3.0; then 1.1, 1.1, 1.1 |

With six lost, the settled figure is worse than before. It was 1.4 s in the first seed before busy hosts declined, so their skips cost more than their turns did. After the changes, p99 stayed below 1.3 s through the return.

On real machines, with the first two changes, five lost and quiet hosts besides the stalls, the worst second was 1.3 s for the other regions' players and nothing was refused. With six lost, the host with 40% of its time
[is at its limit](../../bugs/open/skips-idle-a-bare-quorum.md). One run stayed near 2 s until its real host took another fifth, and one on slower processors fell behind.

## What failed

| Option or guess | Result |
|---|---|
| One or two round trips of lag at every time, instead of a size for the block | Five lost: 5.8 to 5.3 and 5.0 s. A long turn would hold a second of replay |
| Four round trips | The same peak as three |
| Building for one round trip instead of two | No difference |
| Postponing the seal although the block has its three round trips | Six lost: 3.6 s instead of 3.0 |
| Taking every waiting event from the ledger's queue | A lagging node then saw the seal first and replayed the whole block in one step, which delayed its other work. It now takes one step's worth |
| Guess: the simulation would show the idle voter | Its handover takes 15 ms, so its voters were already about 90% busy. It needed slow syncs, and real logs showed the noisy estimate |
| Guess: larger blocks would do | The test with seven producers stayed at 3.0 s, since its two slow leaders build at half their replay speed |

## What stands in the way

- **A late chain at 80,000 calls a second stays late.** Its draft then holds nearly the whole block and leaves at once, so the voters receive it only after the seal, and a view takes about 490 ms. On noisy hosts one run stayed 450 ms late for 95 s, with a p99
  of 1.6 to 2.3 s. On quiet ones it never became late. Without the slack, a late block would be smaller than its load. Only streaming the draft would overlap the two, which [reveals its draws](capacity-estimate.md#not-built-streaming-a-draft). Nothing was tried.
- **A returned region helps only once it has caught up.** Until then, one pause of a host in the bare quorum can lose a view: a producer logged nothing for 450 ms, and the backlog lasted for seconds.
