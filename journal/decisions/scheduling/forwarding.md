# Forwarding by credit against pushing

> **Superseded** by [forwarding by the clock](forwarding-by-the-clock.md).

## Problem

A leader changes every 500 ms, and each producer has to offer it what is pending. Pushing everything is simpler and
needs no round trip. Credit sends 512 transactions, and two more for each that the leader takes. Commit `929c1d4` is the
push version, and `95d072b` restores credit.

## Measurements

21 two-core producers, `arcade`, the two builds alternately. Nothing was lost, and state roots matched.

| Load | Measure | Credit | Push |
|---|---|---|---|
| 4,000 a second for 20 s | p99 ms | 558, 568, 569 | 563, 561, 567 |
| 20,000 a second for 20 s, `--capacity 40000` | p99 ms | 683, 645, 653 | 649, 690, 644 |
| 50,000 pending after `devnet partition` (`backlog-order.md`) | Last final, s | 11.5, 11.5, 11.5 | 12.5, 11.7, 14.0 |
| 60,000 a second for 15 s, `--capacity 100000` | Final per second | 28,300, 28,000, 27,700 | 14,300, 15,100, 18,500 |

## Decision

Credit stays. We expected push to fail on the 50,000 backlog, but that is only 2,400 per producer, and a leader decodes
only the batches that it has room for. It fails at twice the capacity: with several hundred thousand pending, it fell to
6,200 to 8,600 a second while the nodes were over half idle, and the network threads' cost per transaction tripled or more.
Neither version was measured across regions, where a grant takes a long round trip.
