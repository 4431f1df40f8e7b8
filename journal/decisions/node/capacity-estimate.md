# One capacity estimate

This entry supersedes the flow window of `block-sizing.md`. Its storage limits remain. [The controller](block-size-controller.md) supersedes this entry's limits on links.

## Problem

When round trips rose from 2 ms to 80–160 ms at 4,000 transactions a second, p99 was 18 to 29 s. Three mechanisms each read the delay as a fault:

| Mechanism | What it did |
|---|---|
| The flow window | It subtracted the least of four old round trips, so the new delay counted as voter overload. Each of 21 leaders halved its own window, and had one turn in 10 s to reopen it |
| The limit on a beacon's age | It adapted only after seven leaders had been skipped as silent |
| Declining after a small block | A block that the window had kept small looked like a slow leader's |

## Options

| Option | Result |
|---|---|
| A window with a fresh round trip in each turn | Rejected on paper. A retransmission still looks like a slow voter, and the leader still waits for acknowledgments |
| A floor from each node's own replay time; a fixed window of 330 ms | Earlier prototypes. The first was too small under loss, and the second missed 6 slots with a slow quorum where the window missed 1 |
| Voters report time per unit of fuel | Rejected. Fuel says little about cold keys, and a leader could poison the rate with one slow block |
| A queue model that the voters' own measurements correct | Built and chosen |

The leader predicts when each voter will be idle, as if every step reached it when sent. A report moves that prediction and the voter's speed, and
both come from the voter's clock alone. Time drains the predicted queue whether or not a report arrives, which is the difference from a window.

Work is still the leader's execution time. Before the first report, the speed is the ratio of the voter's and the leader's replay time per billed
microsecond on recent blocks. Both replayed the same blocks, so neither the contracts nor a dishonest bill change the ratio.

## Details that the design needed

All figures are from the model in `capacity/tests.rs`: a quorum 16 times slower than the leader, of which nothing is known.

| Design | The quorum finishes after the seal |
|---|---|
| Steps of 8 ms; the earlier rate weighs one step; an unfinished step gives a lower bound on its time | 491 ms |
| The earlier rate weighs 2 ms, and an unfinished step counts as half done | Still over the limit of 130 ms |
| The first steps also grow from 2 ms | Under 130 ms |

- **Links.** A model without transit cannot see bandwidth. A stream whose transit time grows by more than half a slot sets a byte limit for that leader, and
  two lost views in a row set one for all. Reports of deliveries lift either within the turn. The first version had a floor of 1 MiB and rose only between
  turns. With 7 producers on 20 Mbit/s links and 30 ms of delay, at 1,500 a second, it missed 57 slots and 16,898 of 22,500 transactions expired. The second
  missed 26 and 1,118 expired, in one run. Release 0.2.0, with its window and plain TCP, missed 1 and lost none.
- **A fresh round trip.** A voter that misses beacons cannot tell a dead leader from a slower network, but its other peers can. It asks all of them, and
  allows twice the time in which a quorum answers. On a local network that costs 2 ms.
- **Credit.** A producer starts each round with credit for as many transactions as the last block took from it, so a backlog needs no round trip.
- **Release 0.2.0.** Its leaders still get probe replies and acknowledgments. Its voters' acknowledgments, less the probe's round trip, feed the same model.

## Wrong guesses

- **A leader is too slow if a quorum replays its block twice as fast.** On separate 2-core machines at 20,000 a second, healthy leaders measured 0.34 to
  0.58, because a leader's other threads and its network take the processor from its executing thread. They declined their turns. The test now compares replay rates.
- **A smaller lag at the seal raises throughput.** What the next leader gains, this one loses: voters can replay for a slot less one exchange of chunks and votes,
  whatever the lag. It only lowers latency.
- **The simulation charged a turn as it ran.** The ledger never yielded under a backlog, so a whole turn was one poll and no report reached it. It now yields after each step.

## Not built: streaming a draft

Across regions the voters are idle for 170 to 210 ms of each slot, from the end of one block until the next view is granted. Streaming the draft would fill that time.
But a dishonest leader could then show its block to the next leader only, see that leader's draws, and choose whether to complete its own view.

## Results

21 producers and 7 or 8 followers on separate 2-core machines, packets of 1,500 bytes, `arcade`, single runs. Ranges are over the three sites.

| Case | Result |
|---|---|
| 4,000 a second; three regions for 26 s of 50, with TCP and CUBIC | p99 1,087 to 2,038 ms, no missed slot |
| The same with coded datagrams | p99 811 to 887 ms; the worst second 869 to 1,016 ms; no missed slot |
| 20,000 a second for 30 s over the regions | 18,400 final a second, no missed slot, p99 9 to 24 s. The fair order leaves the whole deficit to the busiest senders |

