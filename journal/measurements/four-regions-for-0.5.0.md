# The release's figures on 21 eight-core producers in four regions

**Question.** With [lateness by load](../decisions/scheduling/lateness-by-load.md), do three runs of 150 s at 40,000 a second refuse nothing and hold a p99 of 1 s, also through the loss of a region and at 60,000 a second?
Do gateways that shed load answer every call of 500,000 sockets? [The last runs](early-votes-in-four-regions.md) failed both ways.

One machine cannot answer this: the producers alone need about 70 busy cores, and the smallest network with the target's quorum is the target's own. The 24 further gateways join only for the second question.

**Answer.** All three runs at 40,000 a second refused nothing and held a p99 under 1 s in every region, and 60,000 a second stayed under 1.4 s. The gateways answered all 24 million calls, also through the loss of three different regions.
The worst second of one loss exceeded 5 s, and rows still arrive too late. Players who connect straight to a lost region's followers waited 25 s.

## Method

The layout is that of [the last runs](early-votes-in-four-regions.md#method), with the release build of f82a8a06, on one chain and in the order of the tables, except that the runs at 60,000 came before the losses. The system's default congestion control was not changed.
Every machine had AVX-512, and the hosts took 0 to 26% of each, against up to 66% before. **The old code did not run on these machines, so the gain is not divided between the changes and the quieter hosts.**
No node created an admission window in any run at 40,000 a second without a fault. State roots matched in all runs. The gap in finality and the returning nodes' catch-up were not recorded.

## Straight to followers

Each cell is the p99 in ms of one region's generator, which has 4,000 sockets.

| Load | eu | east | west | asia | Refused; lost |
|---|---|---|---|---|---|
| 40,000 for 150 s, on a new chain | 876 | 807 | 891 | 901 | 0; 0 |
| The same, but two generators missed their start, so it does not count | 831 | | | 863 | 0; 0 |
| 40,000 for 150 s | 832 | 943 | 820 | 890 | 0; 0 |
| The same | 888 | 824 | 904 | 954 | 0; 0 |
| 60,000 for 30 s | 1,050 | 1,190 | 1,060 | 1,030 | 0; 0 |
| The same | 1,100 | 875 | 910 | 914 | 639; 0 |
| The same | 924 | 1,390 | 940 | 995 | 0; 0 |
| 40,000 for 150 s; east lost for 60 s, its players move to west; a lifetime of 20 s | 1,030 | Refused | 3,740 | 1,030 | 28,232; 281 |
| eu lost, its players move to all others; the default lifetime | 8,460 | 870 | 1,260 | 881 | 0; 0 |
| east lost, likewise | 1,030 | 15,800 | 951 | 1,070 | 0; 0 |

- **A follower whose load doubles refuses,** although the chain has room: it compares its arrivals with what blocks usually take *from it*. Spreading the players avoided that. A measure of the whole chain's spare room would too, and is not built.
- **Some of the lost region's players waited until about 25 s after the cut,** in all three runs, against 5.8 s in the last runs. The probable cause is a new rule of `bench`, which kept a socket while no other node was within 0.9 s.
  f29e943b changes that rule, but one machine did not reproduce the wait, so **the cause and the fix are unconfirmed**. There, the slowest call took 7.5 s before and 7.4 s after it with delayed producers, and 11.7 s and 20.1 s with a starved fallback.
- The other regions' worst second at the cut was 1.1 to 2.8 s, and then 0.8 to 1.6 s. West had one of 3.5 s at the end of a run, which is unexplained.

## Through gateways

[The manual](../../docs/reference/performance.md#through-gateways) has the merged figures of the four runs, which were made in the order of its columns. Each gateway lists its region's two followers and one of another region.
The four busiest gateways had their two cores on eight-core machines, and the others on four-core ones. A gateway with 17,858 sockets took 590 to 920 MiB, or 34 to 53 KiB for each, with its reads' connections and buffers.

- Without a fault, three gateways of one follower had a p99 of 1.2 s, and the others 831 to 948 ms.
- The worst second of any one generator, from 15 s after the cut-off on, was 2.0, 3.1 and 2.3 s.
- A cut-off region's gateways stayed up. Their players therefore did not have to reconnect, which a real loss of a region would add.
- A shared row still takes one write for each socket, so its p99 stays near 0.4 s with that many.
