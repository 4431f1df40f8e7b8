# The follower of a delayed producer reported 8 s old state as fresh

**Found by** a tester of the fixes for hangs, who delayed all links of a site with a producer and a follower.

**Cause.** A follower counted only its round trips to the producer, and so took the producer's own delay for a
change of the clocks.

**Fix.** A producer reports a round trip of 1 s or more to its quorum as the delay of its path, and a minute
while it is isolated. The message already has that field.

**Cost.** Followers prefer other producers meanwhile. A producer of release 0.3.0 reports no delay.

**Test.** `producer_reports_only_an_unusual_delay`, `delay_of_a_producer_reaches_its_followers`.
