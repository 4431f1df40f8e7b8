# Measurements through followers

> Measurements of release 0.2.0 through followers. Most are **superseded** by the next entry.

The earlier figures sent batches straight to producers, with a hand-set block budget. These runs use default settings, 21 producers and 8
followers on 2-core machines, and one transaction per request through the followers. The builds of a pair alternated. Runs last 30 to 60 s, not
two minutes. Up to 120 of our machines were running at the time, some of them loaded.

| Case | Commit | Runs, ms |
|---|---|---|
| 4,000 a second, p50 / p99 | 87f2ba9 | 316 / 571, 312 / 564, 311 / 562 |
| | b1a3053 | 332 / 695, 334 / 698, 333 / 692. A 30 s run on a quieter cluster gave 321 / 576 |
| One dead, five at half a core, flood, p99 | 87f2ba9 | 598, 586, 635 |
| `greedy`, light p99; heavy-tailed p99 | 87f2ba9 | 566, 569, 571; 1,537, 1,290, 1,437 |
| Six degraded producers, and the partition | f543003 | One run each, in `docs/reference/performance.md` |
| Three regions, p99 per region, load from 25 s after the start | ad1cbd0 | 808 / 856 / 848, 811 / 834 / 869, 812 / 838 / 879 |
| The same, load from 9 s after the start | ad1cbd0 | 2,855 / 5,009 / 3,775, 2,793 / 3,740 / 1,635, 1,961 / 1,543 / 1,357 |
| | b1a3053 | 969 / 1,003 / 977, 1,032 / 1,066 / 964, 1,001 / 922 / 961 |
| | 9f88724, 25 s runs | 872 / 831 / 867, 1,134 / 856 / 1,225, and 1,277 in the one region that we read |
| Rolling restart from b1a3053, then protocol 2, under the old `bench` | 8684ee7 | 600,000 of 600,000 executed; p99 672; two slots missed, none at the switch |

## The first rotation across regions

We first blamed slow readiness for the tail of the early runs, but the logs showed every node ready after 3 s. The median was raised too, for
exactly one rotation. A leader's first window assumed no time in transit, so its first block held less than the load. Widening the window when
the probes return (9f88724) cut the worst run from 5.0 to 1.3 s. Those runs were not alternated with the old window.

## Capacity

| Offered per second | Commit | p50 / p99 ms |
|---|---|---|
| 16,000 | 8684ee7; 09b0f77; 87f2ba9 | 505 / 6,015; 421 / 1,198; 409 / 701, 403 / 684, 405 / 727 |
| 18,000 | 87f2ba9 | 432 / 946 |
| 20,000 | 99e0d09; 09b0f77; 87f2ba9 | 1,440 / 19,279; 966 / 11,815; 479 / 1,301 |
| 20,000 | b1a3053 with `--capacity 60000`, without resends after 3 s | 694 / 2,296 |
| 20,000 across regions | f543003 | 7,300 a second became final |

The target is 40,000. Three limits were seen, in the order in which they bind:

1. A follower spends about as much on 2,500 requests a second as on replaying everything. Most of that is packets and wake-ups.
2. A leader's turn has 500 ms for everything, and it verifies, selects, executes and encodes on two cores while the other 20 producers are a third idle.
3. The flow window returns halfway to its initial value after each light turn, so a burst meets small blocks for a rotation. Across regions it never
   reached the load.

Next: keep the window that a quorum has proved, or derive it from other leaders' recent blocks; encode chunks off the executing thread; and
coalesce the responses of one block into fewer packets.
