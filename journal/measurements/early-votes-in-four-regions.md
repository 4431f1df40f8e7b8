# Early votes and gateways on 21 eight-core producers in four regions

**Question.** Does a vote before the end of the replay hold 40,000 a second at a p99 of 1 s, and at 2 s while a region is lost? Was the late code of
[the previous runs](four-regions.md) worse than the early one? Where does a producer's processor time go on those machines?
One machine cannot answer this: the producers need about 70 busy cores, and the simulation has no signature checks, threads or congestion control.
The smallest network that has the target's quorum is the target's own.

**Second question.** Do 28 gateways hold 500,000 sockets with feeds and rows, 70,000 reads a second and the same latency? Does the chain then survive the loss and the return of a region, and 60,000 a second?
A process has 20,000 file descriptors, so those sockets need 28 gateways, and with their generators 112 more cores.

**Third question.** Four gateways collapsed in that run, because they blamed their followers for their own lag. Does the fix hold on the same layout, also through the loss of a region?

**Answer.** Early votes hold p99 under 0.9 s on quiet hosts, and a lost region no longer leaves a lasting backlog. No target held in three runs, or for 150 s. With 500,000 sockets, every run lost
the calls of some gateways, and a few slow blocks still make nodes refuse 1% of the load or more.

## Method

As in [the previous runs](four-regions.md#method), with 8-core followers and incremental release builds. **Each row is one run.** State roots matched in all. Processors vary by a factor of two between machines.

| Set | Code | Players connect to | Time taken by the host |
|---|---|---|---|
| 4 | *Early* and *late* as before; *votes* is 6addda8b | Followers, over 16,000 sockets. No AVX-512 | Mostly under 10%; 34 to 57% on four machines in the first run |
| 5 | 7f171546 | 28 gateways | Over 20% on 8 of 21 producers, and up to 66% |
| 6 | f93ff25f, with the fix for gateways | The same | Over 20% on 8 of 21 producers and 4 of 8 followers in the first run |

A gateway has two cores of a four-core machine. Two generators on the other two reach it over loopback, since the virtual network would not carry a row to 17,858 sockets in time, and one address has only 16,384 ports.
Each socket authenticates, and follows its accounts' feeds, its own row and one boss. Senders follow Zipf(1), so the first gateway gets a sixth of the load. A cut-off takes east's producers and followers, and its gateways move to west's.

## Without gateways

Ranges span the four generators.

| Code | Load | p50, ms | p99, ms | Refused |
|---|---|---|---|---|
| Late | 40,000 for 45 s, on a new chain | 593–674 | 1,062–2,297 | 4,814 |
| Early | The same, next | 666–744 | Refused | 54,543 |
| **Votes** | The same, next | 543–599 | **824–888** | 0 |
| Votes | 40,000 for 35 s, on a new chain, beside `perf` | 614–820 | 1,210–1,920 | 2,003 |
| Votes | 40,000 for 90 s, east lost for 40 s, and `perf` in the last 15 s (three generators) | 694–753 | 2,640–4,470 | 7,971 |

- **The late code is not worse than the early one.** Each has now been the worse in one pair, both times through refusals in a new chain's first 20 s, while its heap grows and the host backs new pages.
- **While east was lost,** the worst second of each 5 s had a p99 of 1.0 to 2.2 s, against 2 to 22 s before. East's own players waited up to 5.8 s to move.
- **Its return disturbed the others** for about 3 s. Serving its nodes took their uplinks from about 80 to 250–380 Mbit/s, which is all that these machines can send, and some then lost every datagram for 200 ms.
  A producer with distant peers now paces those responses. In set 5, no block after the return was that late.

## With gateways

| Set | Load, a second | Gateways that lost no call and kept their sockets | Their p50; p99, ms | Refused; lost, of all |
|---|---|---|---|---|
| 5 | 40,000 and 70,000 reads for 150 s; 500,024 sockets | 24 | 682; 1,440 | 4,598; 130,022 of 6.0 million |
| 5 | The same, east lost for 60 s | 21 | 777; 3,150 | 30,497; 197,043 of 5.8 million |
| 5 | 40,000 for 60 s; 28,000 sockets without subscriptions | 28 | 687; refused | 29,897; 0 of 2.4 million |
| 5 | 60,000 for 30 s; the same sockets | Not counted | 986; refused, of all | 95,284; 0 of 1.8 million |
| 6 | As the first row | 20 | 708; 4,980 | 59,905; 307,155 of 5.7 million |
| 6 | As the second row | 15 | 873; refused | 589,761; 23,894 of 5.8 million |

*Lost* means that the generator had no answer before the call expired. In three runs, two to four of the 56 generators left no report, because they started or ended late.

| On those gateways, p50; p99 in ms | Set 5 | Set 6 |
|---|---|---|
| A feed's delivery after finality at the follower | 26; 140 | 21; 243 |
| A row's delivery | 264; 902 | 154; 725 |
| A read | 9; 755 | 12; 194 |

Set 6 had no gap in any feed or row. Set 5 counted fresh snapshots as gaps, so it shows nothing about rows.

- **An overloaded gateway does not shed load.** In set 5 it blamed its followers, and changed them every 0.7 s. That is fixed: none changed more than six times in set 6's first run. But the busiest gateway, on a host that took 32%, still fell
  behind for good, and so did its generator. Its calls expired unanswered instead of being refused.
- **Two lagging followers take a region with them.** Asia's were 3 to 6 s behind in a tenth of the blocks. Its gateways became stale, and their 125,000 sockets reconnected again and again. A gateway could take certified receipts before its follower has replayed them.
- **A row that all sockets follow costs one TCP write each,** about 11 µs, so two cores need 100 ms for 18,000 sockets. The target needs under 8,000 sockets for each gateway, or fewer writes.
- **Refusals still come too early.** What a slow leader leaves needs three slots to reach another, which is when its sender counts as late. [A horizon](../decisions/scheduling/admission-horizon.md) did not fix that.
- **After 60 s away,** a node was current again in 22 to 33 s, in ten of fourteen cases. Three whose hosts took much of their time needed 65 s or more, and one follower had not caught up when its run ended. The longest gap in finality of set 6's cut-off was 1.3 s.

## Wasted runs

Ten minutes went to a script that omitted `chain create`, and seven to finding the limit on ports. Try a script on one machine first, with the real counts.
