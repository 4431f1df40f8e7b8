# With events of 600 bytes after each draw, a failed leader stopped the chain for up to 4 s

**Found by** a tester of [the announcements of smaller receipts](../draws/small-receipts-cancel-loss.md). No release has the bug.

**Symptom.** At 2,000 to 3,000 such calls a second, 11 of 25 failovers took over 1.2 s, and p99 was 1.6 to 4.7 s. With 0.3.0, none of 24 did.

**Cause.** The bytes of all players' receipts beyond 256 were summed, so nearly every chunk was announced, and each announcement
suspends the check of the beacons.

**Fix.** Only the bytes beyond 2 KiB count. In one run of the tester's script, 8 failovers then took at most 0.24 s, and p99 was 548 ms.

**Cost.** A batch of receipts of up to 2 KiB each is announced only [in a burst](../draws/burst-of-entries-cancels-loss.md). A game whose usual
receipts are larger still has [slow failovers](../draws/request-prolongs-failover.md).

**Test.** `only_large_receipts_cause_an_announcement`. It checks the sum, not a failover.
