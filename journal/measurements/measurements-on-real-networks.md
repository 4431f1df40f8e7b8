# Measurements with a connection per player

The method is in `docs/reference/performance.md`. These are single runs while the code was still changing. A final series of repeated runs was
started and its results were lost, so **no figure from separate machines is of the final code**.

| Run | Commit | Result, in ms |
|---|---|---|
| 4,000 a second | 1605d69; 66326c8 with a quarter `open_pack`; ead9c32 with a frozen leader | p50 310–313, 309–315, 302–303; p99 554–557, 558–563, 545–548 |
| The same with a killed leader | 18fbd09 | p99 565–578, slowest 635 |
| The same over TLS, with SIGTERM to a follower | 18fbd09 | p99 553–576, slowest 998; feeds 64–86 |
| 20,000 a second | 66326c8, whose end was disturbed; ead9c32 | p99 933–2,254; 766–907 |
| Seven slow disks | 66326c8; 18fbd09 | p99 1,132–1,169; 1,300–1,361; 3 to 4 missed slots |
| `greedy` | ead9c32 | Light p99 551, heavy 918–943 |
| A billion rows | eb5ac9c or shortly before | As in the manual |
| Dedicated cores, three alternating runs | 371ee7b and db1eed4 against 11fe3a5 | Producer 63–66 against 74–77 µs at 4,000 a second. p99 at 33,000: 877–955 against 658, 754 and a disturbed 11,143. At 36,000: 1,473–4,118 against 1,039–4,944 |
| Catch-up on 2 cores | 371ee7b against 11fe3a5 | 90,500–95,600 against 98,800–99,600 a second. The cause was not found |

Three runs that killed a follower under TLS were invalid. The generators had too few local ports for two destinations, or the next run began too early.

## Slow validators

`devnet throttle` stopped a node up to 250 times a second, and each signal woke every thread. With a stop about every 20 ms, a follower at 0.4 of a core kept
up, and needed over 48 s after an outage of 20 s. The packer took 15% of its share meanwhile. With packing deferred and the players sent elsewhere it needed 27 s;
the two changes were not measured apart. Skipping the signatures of certified blocks was rejected, because every node must check them.

## A link limit that could not lift

The audit cut off six consecutive leaders across lossy regions. Blocks then stayed small, and the median latency reached 61 s. A devnet of 21 producers with 60 ms
of delay, 1% loss and 2,000 transactions a second showed a milder form: the link limit bound 17 of 101 blocks, although bandwidth was not short.

- The limit was paced over the slot like the other budgets. Deliveries could then prove little more than the limit, and one lost packet proved less.
- A producer that had been cut off kept the limit of the views that it had seen lost, although others' blocks were larger.

With the limit released at once, and raised by every certified block, it bound 2 of 103 blocks and p99 fell from 3,869 to 1,384 ms. That is one run each, with both
changes together. It was not repeated on separate machines, nor on links that are really thin.
