# A follower took calls in transit for a backlog

**Found by** two models that tested the new overload control, with `devnet delay --ms 450` on four producers and 300 calls a second, 1.5% of the capacity. The follower refused 36 to 40% of them in five of seven runs. 0.5.0 refused none.

**Cause.** A node allows for its way to the leaders. A follower learns that from its producer, which reported its round trip to a quorum only from 1 s on. At 900 ms, the three seconds of calls in transit counted as three to four blocks of backlog.
A first fix (688cb4dc) ended the senders' windows, but not the pool's.

**Fix.** A producer reports every round trip of a slot or more. Three runs of the same case then refused nothing. Nobody else has tested this fix.

**Cost.** A follower on such links admits a longer backlog, and prefers a producer that is nearer to a quorum.

**Test.** `producer_reports_an_unusual_delay_and_is_isolated_only_while_the_chain_advances_without_it` has a row for 900 ms, which failed without the fix.
