# Receipts before the replay

> Receipts before the replay, over HTTP. **Superseded** by [player-sockets](player-sockets.md).

## Problem

At 20,000 transactions a second through eight followers, p99 was 12 s. One or two followers on slow hosts were saturated, and held
their players for as long as their replay lagged. The first release shed such players with 503 and had 2.3 s, but its clients' resends
made the next follower lag.

## Options

| Option | Result |
|---|---|
| Refuse submissions while lagging | Not built again. It moves the load, and does nothing for the transactions that already wait |
| Always answer from the certificate | Not built. It would save a follower's disk sync on every transaction, but a program that reads or submits right after a receipt would meet an older state in normal operation |
| Answer from the certificate when the replay is 100 ms late | Chosen |

A program written for the first release reads its own writes without any header. So the node remembers, for each client address, the highest
unreplayed receipt, and holds that address's reads until the state has it. Clients behind one address share that wait. The follower
assembles streams relative to its parent's last certificate, so it stays on the stream however far its replay lags.

The cost is that a follower that is killed while it lags can restart below a height from which it reported a receipt. The block is final
elsewhere, and the follower is not ready until it has caught up.

## Measurements

21 producers and 8 followers on 2 cores each, `arcade`, one transaction per request, resends after 3 s, alternating with the build of
09b0f77. The two builds also differ by some unrelated commits. The figures are those of one of the two load generators.

| Load | p99 ms before | p99 ms after |
|---|---|---|
| 10,000 a second, with six busy loops on one follower's machine | 3,008, 3,005, 1,666 | 645, 629, 607 |
| 20,000 a second for 30 s | 14,729, 4,401 | 6,754, 5,042, 6,973 |

Part of the first gain is probably load that moved. `bench` leaves a node whose status takes over a second, the status now waits with the
client's other reads, and 0.5 to 1% of the transactions were resent. We did not separate the two effects.

Our guess that followers explained the second row was only partly right. In the one run that we sampled, no follower was more than two blocks behind,
and the tail was a backlog at the producers, whose processors were 55 to 70% busy. It grew during the first rotation under load and drained during the
second. In another run, first turns held as few as 4,146 transactions of the 10,000 needed, far below every budget, and second turns held up to
15,423. The leaders' initial flow window is the suspect; it was not tested.
