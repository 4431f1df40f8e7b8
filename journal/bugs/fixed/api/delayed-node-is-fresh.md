# A follower whose links delayed all blocks by 8 to 12 s reported itself as fresh

**Found by** a tester who checked recorded requests against the promises, with a delaying proxy. The follower
then refused a new account as unknown.

**Cause.** A delay that lasted 30 s was taken for a step of the producers' clocks. That did not restart the 30
s, so a growing delay was forgiven second by second.

**Fix.** The node knows how late blocks can be: its round trips to a producer, which the pings already measure,
plus its lag. Only a delay beyond that is attributed to the clocks. No message changes, so this works below a
parent of release 0.3.0. A parent that answers pings promptly but holds blocks back is still detected only by
the probes of other peers.

**Cost.** None.

**Test.** `delay_that_the_round_trip_explains_is_never_accepted`.
