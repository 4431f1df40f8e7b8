# After six consecutive leaders were cut off, blocks stayed smaller than the load

The [promise audit](../../../decisions/testing/promise-audit.md) saw a median latency of 61 s at `ff0d005`, in three regions with 1% loss. Its probable cause was the link limit that lost views lower,
which `1646441` lifts with each certified block.

It did not show again, in two runs by a tester or in one on this release: 21 producers on one machine, 40 ms of delay, 1% loss, 1,000 a second, and six consecutive
leaders cut off for 10 s. No slot was missed, and the median was back at 0.45 s before the partition ended. The original load on separate machines was not repeated.

**Cost.** None, because no code was changed for this report.

**Test.** `certified_block_lifts_the_limit_of_a_producer_that_was_cut_off`. Nothing was changed for it.
