# A snapshot download ran at the pace of its slowest source

**Found by** a tester of the core, by reading.

**Symptom.** One of three peers that took 4 s for each part held up the other two.

**Cause.** Responses were awaited in the order of their requests.

**Fix.** Each peer gets its next request when it answers, up to eight parts ahead of the import. The part that holds
up the rest is requested from a second peer.

**Cost.** Up to eight parts in memory, and some are downloaded twice.

**Test.** `snapshot::slow_source_does_not_set_the_pace_of_a_snapshot`.
