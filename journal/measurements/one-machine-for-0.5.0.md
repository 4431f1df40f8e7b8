# The release's figures on one machine

A quiet guest with 32 cores (AMD EPYC) ran 4ac163fe, which is 0.4.0, and f7819fb6 with the changes of 24d84078 and 8cabef69, alternately and three times each. The host withheld
1,137 core-seconds in the new build's third round, against 63 and 12 in the others.

## Capacity

Each node has cores of its own, the chain has a million accounts, and 5 s at 4,000 a second precede the load. The runs of 0.4.0 lasted only 15 s, which favours it, because the packer starts later.

| Producers × cores, offered per second | Build | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| 7 × 2 and 4 followers, 28,000 | 0.4.0 for 15 s | p99 854 ms | 1,042 ms | 827 ms |
| | New, for 150 s | Did not end within 260 s | 25,921 final a second; followers 75 µs | Did not end: 168,152 refused and 941,293 without a result in time |
| 4 × 7, 85,000 | 0.4.0 for 15 s | 60,832 final a second | 54,306 | 61,002 |
| | New, for 150 s | p99 655 ms | 612 ms | 65,689 final a second |
| 2 × 14, 135,000 | New, for 150 s | p99 776 ms | 717 ms | 111,656 final a second |

A two-core follower has 71 µs for each transaction at 28,000 a second, and needs 75. It then falls behind the chain, and nothing refuses calls until it is stale.

On another such guest, both builds got 24,000 a second on 7 × 2 for 150 s. Neither held a p99 of 1 s, and each fell behind when the host withheld cores. 0.4.0 then left calls without a result, and 02f8e228 refused them.

| Build | Core-seconds withheld | Result | A producer's µs; a follower's |
|---|---|---|---|
| 0.4.0 | 195 | 22,052 final a second, and 2% not executed in time | 68; 83 |
| 02f8e228 | 61 | p99 1,220 ms | 62; 73 |
| 0.4.0 | 4 | p99 1,957 ms | 59; 67 |
| 02f8e228 | 577 | 20,715 final a second, and 13% refused | 74; 88 |
| 0.4.0 | 515 | 19,675 final a second, and 11% not executed in time | 74; 90 |
| 02f8e228 | 63 | p99 1,110 ms | 63; 75 |

The targets of 45,000, 130,000 and 250,000 a second allow 44, 54 and 56 µs with every core busy. Over 150 s a producer needs 61 to 63 µs, so [the roofline](cpu-of-a-producer.md#the-roofline) is 32,000, 113,000 and 225,000.

## Latency

`scripts/measure-latency --duration 20`, as p50; p99 in ms. Nothing was refused or lost, except 550 calls in each `greedy` run, where the light and heavy groups' p99 were finite.

| Scenario | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `normal` | 293; 536 | 294; 536 | 301; 544 |
| `flood` | 327; 826 | 303; 590 | 324; 647 |
| `degraded` | 293; 536 | 295; 537 | 297; 540 |
| `regions` | 530; 829 | 533; 833 | 533; 830 |
| `greedy`, light players | 298; 542 | 299; 543 | 310; 560 |
| `greedy`, heavy-tailed battles | 364; 932 | 360; 917 | 373; 906 |

`flood` exceeds the 635 ms of earlier releases in two rounds. Those ran on separate machines, and 0.4.0 did not run this script, so it is not known whether that is a regression.
