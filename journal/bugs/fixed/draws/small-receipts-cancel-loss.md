# A batch of smaller receipts cancelled a loss on a thin link

**Found by** a tester of draws. A player sent a coin flip and 16 calls that each emit 15 KB if it has lost. Among four producers
at 10 Mbit/s, it won 148 of 220 flips, and 62 of 100 on release 0.3.0.

**Cause.** The leader [announced a chunk](large-receipt-cancels-loss.md) by its largest receipt, but its beacons wait behind
all of them.

**Fix.** Once a block has a draw, the leader sums the bytes of each receipt beyond 256, across chunks, and announces every 16 KiB.
Three runs then won 68 of 140 flips. They still lost 54 views. In the run with logs, none of the 12 views with a loss and its
receipts was among them: the lost ones held the rest of a batch, which had spilled into a later block.

**Cost.** Each further announcement delays the stream by 10 ms. The limit of 256 bytes
[was raised to 2 KiB](../node/ordinary-events-prolong-failover.md), and smaller receipts never count.

**Test.** `batch_of_smaller_receipts_keeps_its_draws_on_a_thin_link` counts how often each receipt is streamed.
