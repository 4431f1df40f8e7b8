# Above a round trip of 1.5 s, a node that misses a block does not catch up

Status: open.

A tester of the network delayed one of 7 producers by 1.8 s and restarted another. The delayed one stayed at one height and reported itself stale. Its log named the
network keys or a lack of connections as the cause. At 1 s it kept up. Release 0.3.0 has the bug too.

**Cause.** Final blocks are served on relay connections, and both ends allow 1.5 s for each step of their handshake.

**Attempts.** None, for lack of time. The same timeout bounds a follower's wait for a frozen peer and the life of an unauthenticated connection, so a longer one needs measurements of both.

**Test.** `known_issue_node_catches_up_over_a_round_trip_of_1800_ms`.
