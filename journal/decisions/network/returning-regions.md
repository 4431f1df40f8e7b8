# A returning region fetches each block once

## Problem

21 producers and 8 followers in four regions carried 40,000 calls a second, while five producers and two followers were cut off for 60 s. From the logs and samples of one run:

| After the return | |
|---|---|
| The two followers | Replayed 6.7 blocks a second on 6 to 7 of their 8 cores, and were current after 26 s |
| The five producers | Those whose logs were read chose a snapshot within 5 s. It took 22 s or more, 55 blocks followed, and the 120 skipped ones had to be fetched afterwards. Four were still behind after 30 s |
| Each of the other 22 nodes | Sent 10 to 130 Mbit/s more, 1.4 Gbit/s in all. That included a producer with 57% of its time stolen, which the bare quorum needed |

The missed blocks have 640 MB, and seven nodes need them at the same moment. Had all of them replayed, they would have drawn 2 Gbit/s.

## Sharing

| Option | Result |
|---|---|
| Prefer near peers that have stored the block, as before | Nobody has it: all start at one height, and replay at one speed |
| Elect one node that fetches for its region | Rejected on paper. The others cannot overtake it, so a slow host would set the pace |
| Assign each range to a node by its hash | Rejected on paper. It needs agreement on the members, and a slow owner lags its ranges |
| Let followers serve instead of producers | Rejected on paper. Two followers in the nearest region would each send 1 Gbit/s beside their players' receipts |
| **Ask the near peers whether they are fetching the range, and wait for theirs** | Chosen |

Whoever needs a range first finds nobody, and fetches it, so the fastest node leads without an election. A request for a block that is not stored yet is the ordinary `GetBlocks`, which 0.5.0 declines.
The answer is the verified frame as it arrived. A node may also wait for one that is itself still asking, if its own id is higher: that orders simultaneous requests, excludes cycles, and spreads the copies over a tree.
A near peer that stalls gets one request at a time, and the usual hedge goes around it.

In `returning_region_fetches_each_block_once_and_waits_for_no_slow_member`, five followers drew 5.2 copies from the distant producers before, and 1.3 to 1.5 over six seeds after.
The excess was not traced. Ranges of several blocks can start at different heights, and the first one is hedged.

## Who serves

A producer on a busy host already reports a delay to its children. A catch-up now asks such a producer only for the range that it needs next, or while no other peer is supplying one.
In the same test it served 0.02 to 0.12 of a copy, of 1.1 to 1.4 in all. Merely ranking it last left it 0.29, since every connection is in use.

Scaling a server's rate by its idle time was rejected on paper. Near the capacity every producer is busy, and a slow response costs its receiver a hedge.

## Snapshot or replay

The choice compared bytes: 640 MB of blocks against a snapshot of 300. But blocks come from many peers, and a snapshot from the one or two that pinned the same height. Between regions the replay must now also be
expected to take twice as long as the snapshot at the paced 100 Mbit/s. For that chain the threshold is about 100 s of absence.

## On the 21 machines

One run, on slower hosts, in which six producers and two followers returned. None took a snapshot, and seven were current after 28 to 35 s. The eighth had a third of its time withheld.
The others sent 0.75 Gbit/s more, which includes the live stream to six more producers. The returning nodes used 70 to 90% of their eight cores for 5.3 blocks a second, so only cheaper calls would shorten that.

The first 4.5 s applied only four blocks. A wrong guess was that all nodes fetch their first window from afar, because a near peer gets one request until it has answered one. Trusting it
from the start, and hedging 2 s later behind it, changed nothing with blocks of 1 MB: 11 s and 1.2 to 1.3 copies either way, in four seeds. That was not kept. The first blocks had up to 13 MB, and came over new connections at 100 Mbit/s.

With ranges of several blocks and sources that are saturated, sharing works less well: 1.6 to 2.5 copies.

## Cost

A catch-up from distant peers keeps each response until its blocks are stored, which doubles the memory of its window. Each question to a near peer is a handshake.
