# Above a round trip of 1.5 s, a node that missed a block did not catch up

**Found by** a tester of the network, who delayed one of 7 producers by 1.8 s and restarted another. The delayed one
stayed at one height, and its log named the network keys or a lack of connections. Release 0.3.0 has the bug too.

**Cause.** Final blocks are served on relay connections, and both ends allowed 1.5 s for each step of their handshake.
The listener closed first, which the dialler took for a refusal.

**Fix.** Catch-up, snapshot downloads and queries of the seeds allow 5 s, and the listener 10 s. The search for a parent
keeps 1.5 s, so leaving a frozen peer takes no longer; after 3 s a second search with 5 s runs beside it. A stalled
producer whose probe times out starts a catch-up. The log names the round trip, at most every 5 minutes for an address.

On real processes with a delay of 1.8 s, a producer and a follower gained no block in 60 s before. Now the follower was
current after 10 s, and the producer stayed 7 to 18 blocks behind. At 6 s, the log named the round trip.

**Attempts.** The listener's longer timeout alone let idle connections fill its pool for 5 s, and failed
`connections_above_the_limit_are_closed_until_idle_ones_time_out`. A full pool now drops a handshake after 1.5 s. Without
the catch-up after a probe, the real producer never learned that it was behind.

**Cost.** A frozen seed delays a query of the seeds, as before an import from the archive, by 5 s instead of 1.5 s. A
listener of release 0.3.0 keeps its limit. The mesh is unchanged: that producer, which had also been paused for 5 s, did
not regain its consensus connections, and so reported itself stale. That was [fixed later](../consensus/distant-producer-loses-mesh.md).

**Test.** `node_catches_up_and_attaches_over_a_round_trip_of_seconds` and
`producer_notices_its_lag_over_a_round_trip_of_1800_ms`.

**Changed test.** The new timers changed the simulation's random delays, and `delay_of_350_ms_makes_leaders_discard_drafts`
failed: seed 1 discarded 1 draft instead of 2. Of seeds 1 to 60, 40 discard at least 2 with the old timeouts (118 in all),
and 42 with the new ones (134). The test now checks all 60 runs, and requires 2 drafts of their median, not of seed 1.
