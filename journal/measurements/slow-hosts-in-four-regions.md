# Slow hosts, a lost region and twice the rate, in four regions

**Questions.** At 40,000 calls a second on 21 eight-core producers in four regions, with four producers that are stalled on purpose: where does the time of the slowest 1% go, with all regions and without one?
Which changes bring it to 1 s and 2 s? What breaks first on the way to 80,000 a second? Does finality continue when five producers cannot send for 20 s?

One machine cannot answer them: the producers alone need 55 busy cores, and the smallest network with the target's quorum and regions is the target's own.

## Method

The layout is that of [the last runs](four-regions-for-0.5.0.md#method): 21 producers and 8 followers with 8 cores each, a generator with 4,000 sockets in each region, a million accounts, and a new chain for every run.
`scripts/stall-process` leaves p17 (asia) 40% of its time, and p0, p6 and p13 65%. **The real hosts took up to 53% of single machines besides,** and other ones in every run. A patched generator wrote down every 37th call.

## Where the time went

Each cell is ms after the block time, for half of the producers, in the median block and in the slowest 1%. Each column is one run of 40 to 120 s with debug logs. Clocks differ by up to 25 ms.

| Phase | Limit | 736d939f | Busy hosts decline | 736d939f without east | 736d939f at 80,000, no stalls |
|---|---|---|---|---|---|
| Leader starts | −380 | −319; −121 | −319; −187 | −179; 362 | −317; −167 |
| Leader seals | 0 | 11; **197** | 7; 36 | 31; **841** | 9; 145 |
| Seal received | 40 | 64; 220 | 58; 107 | 100; 916 | 64; 190 |
| Replayed | 40 | 87; 266 | 69; 119 | 134; 984 | 84; 197 |
| Notarized | 120 | 161; 333 | 171; 221 | 268; 1,059 | 147; 271 |
| Final | 175 | 253; 459 | 271; 346 | 450; 1,204 | 242; 376 |
| Final, for 90% of them | | 297; 512 | 317; 612 | 503; 1,256 | 262; 411 |
| Final, for the last | 183 | 452; 3,222 | 21,554; 40,484 | 610; 1,440 | 277; 585 |
| The median producer in user code; kernel; idle, % | | 23; 9; 65 | 21; 8; 65 | 23; 8; 63 | 44; 11; 43 |
| Blocks limited by traffic; execution; replay | | 181; 18; 1 | 197; 3; 1 | 75; 3; 10 | 54; 20; 6 |
| The most that real hosts took, % | | 44, 19, 14 | 46, 45, 32, 26, 23 | 53, 18, 14 | 48, 25, 16 |
| p99 of the four regions, ms | 719–775 | 971–2,020 | 877–1,060 | Worst second 3,300 | 1,010–1,480 |

The last producer is nearly always p17. With a busy real host as well it falls behind, which costs nothing while the quorum does not need it.

- **1.7% of the calls took over 1 s, in three equal parts:** the first 5 s of the load, the turns of slow leaders, and the busiest sockets of one generator whose own link was saturated.
- **Without a region, every peak followed a slow leader's turn.** It postponed its seal for a backlog that it could not clear, and the next three blocks were twice as large.
- **At 80,000 a second, producers have time to spare.** The tail is the first seconds, and followers on busy hosts.

After the changes, on quiet hosts, for 150 s:

| Phase | 40,000 with stalls | 80,000 without |
|---|---|---|
| Leader starts | −344; −235 | −338; −124 |
| Leader seals | 6; 19 | 7; 69 |
| Seal received | 54; 97 | 55; 149 |
| Replayed | 69; 108 | 75; 237 |
| Notarized | 136; 191 | 139; 278 |
| Final | 220; 271 | 220; 405 |
| Final, for 90% of them; for the last | 252; 299 and 295; 788 | 239; 425 and 249; 537 |
| The median producer in user code; kernel; idle, % | 23; 7; 69 | 44; 10; 45 |
| Blocks limited by traffic; execution | 300; 1 | 281; 20 |

## Against 0.5.0

One set of machines ran A, 0.5.0, B, 0.5.0 and C, in that order, with debug logs. Each started a new chain and ran its loads of 150 s one after another. **The three builds differ:** A is 6b5fcdf4 with the changes up to 2b2bd955 and a first version of a528dd02,
B adds the other changes for a bare quorum, and C is 53090b99. **0.5.0 has only two runs,** and one at 80,000, because I ended the machines seconds before the end of its third. The hosts became busier after its first. Percentiles are over all four regions.
No call was lost, and all state roots matched.

| 40,000 a second with stalls | p99; p99.9; slowest, ms | p99 of the worst region | Refused | The most that real hosts took, % |
|---|---|---|---|---|
| A | 857; 908; 959 | 888 | 0 | 12, 6, 3 |
| B | 888; 954; 1,390 | 915 | 0 | 37, 14, 14 |
| C | 904; 996; 1,360 | 926 | 0 | 48, 38, 24 |
| 0.5.0 | 906; 1,120; 1,460 | 926 | 0 | 11, 5, 4 |
| 0.5.0 | 1,010; 1,660; 2,310 | 1,050 | 0 | 34, 23, 16 |

**0.5.0 meets 1 s too while only the four stalled hosts are slow.** The gain is about 50 ms on quiet hosts and 110 on busy ones, and larger in the slowest 0.1%.

| 80,000 a second without stalls | p50; p99, ms | Refused of 12 million | The most that real hosts took, % |
|---|---|---|---|
| A | 588; 897 | 0 | 6, 6, 6 |
| B | 820; 1,850 | 0 | 29, 28, 23 |
| C | 673; 2,130 | 81,282, all in the region of the busiest follower | 41, 22, 17 |
| 0.5.0 | 824; infinite | 290,017 | 32, 30, 19 |

| 40,000 with stalls, a region cut off for 60 s | p99, ms | Worst second within 15 s of the cut; later | Longest gap in finality, s | Refused |
|---|---|---|---|---|
| A, east | 1,160 | 3,070; under 2,000 | 0.8 | 0 |
| B, eu (six producers) | 3,640 | 4,130; 7,650, half a minute after the return | 2.5 | 0 |
| C, west | 1,470 | 3,060; 2,160 | 1.4 | 0 |
| 0.5.0, east | 1,570 | 5,810; 5,180 | 1.2 | 0 |
| 0.5.0, eu | Infinite | Refusals; refusals | 8.4 | 269,937 |

The lost region's own players had single later seconds of 3.8 s in A and 4.1 s in C. Returning producers were current again after 23 to 47 s, except a stalled one in B, which was not after 73 s.

**Five producers that cannot send.** With build A at 30,000 a second on other machines, west's producers could not send for 20 s. The longest gap in finality was 1.0 s, by the nodes' logs, against 12.7 s on 0.5.0. That is one run, whose generators' reports were lost.

## What stands in the way

- **40,000 a second beside slow hosts holds 1 s in all three runs.**
- **80,000 holds it only on quiet hosts, of which there was one run.** A follower needs half of its cores, so one whose host takes 40% falls seconds behind and refuses. [A late chain stays late](../bugs/open/late-chain-stays-late.md).
- **A lost region does not yet hold 2 s.** Without six producers the quorum needs the host with 40% of its time, which is then at its limit, and [each skip idles it](../bugs/open/skips-idle-a-bare-quorum.md).
  An earlier run of A on slower processors fell 20 s behind and refused 246,000 calls. A returned region helps only once it has replayed the minute, which is bound by its processors.
- **Overload was not run in four regions.**

A generator that starts before its own followers are ready puts its busiest sockets on a fallback. That spoiled one run at 80,000, and may explain the slow first seconds of others.
