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
