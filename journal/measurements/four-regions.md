# The redesigned node on 21 eight-core producers in four regions

**Question.** With the dependency graph, the new forwarder, one size controller and substitutes for dead leaders, does the chain hold 40,000
transactions a second at a p99 of 1 s, through the loss and return of a region, and 60,000 for 30 s? If not, which phase takes the time?
One machine cannot answer this. The producers have 168 cores, a devnet's regions hide the delay from TCP's congestion control, and the
simulation scales the load down a hundredfold. The smallest network that has the target's quorum is the target's own.

**Second question.** The first run found slow repairs of a dead leader's block, blocks too small for a backlog, early refusals, and 4-core followers without
spare processor time. Do the fixes hold a lost region and 60,000 a second once the followers have 8 cores, so that they hide nothing else?

**Third question.** The hosts took up to 60% of the second set's processor time. Is its result that of the code or of those hosts?

**Answer.** No target holds yet. A missed slot no longer starts a queue of minutes, and a lost region stops finality for about a second. But the
remaining quorum then replays only about 40,000 a second, so the backlog stays, and nodes refuse a part of the load.

## Method

As in [the earlier runs](where-the-time-goes.md#method), on three sets of machines, with `--fallback-targets` in the next region. A cut-off includes east's followers
but not its generator. *Early* is 9d277749 with substitutes, and *late* is ea3be2fc. Both are incremental release builds. **Each row is one run,** and a range spans the four
generators, which start up to several seconds apart. State roots matched in every run. 0.4.0 did not run on these machines.

| Set | Followers | Processors | Time taken by the host |
|---|---|---|---|
| 1 | 4 cores | With AVX-VNNI | Mostly under 10%; 28 to 39% on at least three machines |
| 2 | 8 cores | An earlier generation | 45 to 60% on six producers and three followers, and changing between runs |
| 3 | 8 cores | The same | Mostly under 10%; 21 to 46% on four machines |

## Results

A p99 of *refused* means that over 1% of that generator's load was refused.

| Set, code | Load | p50, ms | p99, ms | Refused; lost | Missed slots |
|---|---|---|---|---|---|
| The limit | | 445–488 | 719–775 | | |
| 1, early | 4,000 for 8 s | 500–571 | 784–882 | 0; 0 | 0 |
| 1, early | **40,000 for 60 s** | 613–730 | **943–1,616** | 0; 0 | 0 |
| 2, early | 40,000 for 45 s | 708–817 | 1,467–1,962 | 2,911; 0 | 0 |
| 2, late | 40,000 for 45 s | 732–835 | Refused | 56,091; 0 | 1 |
| 2, late, next on that chain | **40,000 for 150 s** | 655–769 | **1,169–2,411** | 13,755; 0 | 0 |
| 1, early | 40,000 for 110 s, east lost for 45 s | 687–3,206 | Refused | 131,261; 440 | 13 |
| 2, late | 40,000 for 150 s, east lost for 60 s | 1,371–1,674 | Refused | 1,071,485; 382 | 30 |
| 3, late | **40,000 for 150 s, east lost for 45 s** | 973–1,109 | Refused | **211,131; 0** | 22 |
| 1, early | 60,000 for 30 s | 887–1,101 | 3,613–7,889 | 1,648; 0 | 0 |
| 2, late | 60,000 for 30 s | 1,034–1,291 | Refused | 273,616; 0 | 6 |

**The late code was not shown to be better than the early one.** In the only pair on the same machines it was worse, all in its first 15 s. One pair on changing hosts
does not settle that. Both late runs on a new chain without a warm-up also refused calls in their first 10 s.

## One block at 40,000 a second

Each cell is ms after the block time at half of the producers, in the median block and in the slowest 1%. Set 3 covers the 43 s before its cut-off.

| Phase | Limit | Before the redesign | Set 1, early | Set 3, late |
|---|---|---|---|---|
| Leader starts | −380 | −248; 473 | −334; −134 | −215; 554 |
| Leader seals | 0 | 18; 681 | 7; 109 | 54; 804 |
| Seal received | 40 | 79; 723 | 53; 176 | 107; 884 |
| Replayed | 40 | 127; 801 | 70; 231 | 118; 862 |
| Notarized | 120 | 218; 1,033 | 141; 334 | 235; 1,015 |
| Final | 175 | 323; 1,151 | 226; 438 | 350; 1,125 |
| Blocks that took all traffic | | 30% | 90% | 92% |
| A producer's idle time; what it sends | | 57%; 175 Mbit/s | 63%; 64 Mbit/s | 61%; 78 Mbit/s |

## What takes the time

- **The pause itself is fixed.** In set 1, the cut-off stopped finality for 4.9 s, because six survivors lacked chunks of the dead leader's block and asked distant peers for it.
  In set 3, consecutive blocks were at most 1 s apart from the cut-off until 3 s before the return. Its leader was not in the lost region, so that case did not recur.
- **Without a region, the second slowest of 16 producers sets the pace.** In set 3 it finished a block of about 18,000 entries some 200 to 350 ms after the seal had arrived. Most blocks
  were limited by `replay`, and many were sealed 60 ms after their view began. A voter idles while the view changes, because a draft is not sent before its view is granted.
  The chain so carried about the offered load and no more. p99 was 2 to 22 s for the whole loss and for 20 s after it.
- **A leader needs 5 to 12 µs of wall time for each transaction here,** and up to 27 on a busy host, against 3.5 in the executor's own benchmark. Producers are still 60% idle.
- **Refusals come too early for a hiccup.** A backlog of a few seconds at the target rate gets `pending_limit`, mostly for the busiest senders. 0.4.0 accepted those calls, and took 5 to 28 s.
- **Followers are the tail.** In set 1 a follower used 47 µs for each of the chain's transactions, and on 4 cores its threads waited for a core as long as they ran. In sets 1 and 3, one follower on a busy
  host was 2 and 14 s behind in the median block. The load generator at first left a follower that was four blocks behind, which overloaded the next one.

## Next

1. Send a draft's chunks, or let voters execute them, before the view is granted, so that replay overlaps the round trips. That must not expose a draw of a view that is then lost.
2. Keep the graph running across batches and chunks, so that a slow wake-up idles no worker.
3. Take execution off the machines that serve players.
4. Run the early and the late code alternately, three times each, and find out what a new chain's first 10 s wait for.
