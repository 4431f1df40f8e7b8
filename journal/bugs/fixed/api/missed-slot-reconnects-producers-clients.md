# One missed slot still made a producer's clients reconnect

It remained of [the fix for followers](missed-slot-reconnects-clients.md). With two of four real producers paused for
880 ms, all 20 subscribers of a third reconnected in each of 6 trials.

**Cause.** `is_connected` described only a follower's parent, and was always false at a producer.

**Fix.** A producer is connected unless the producers that have been silent for 650 ms are a quorum, which could finalize
blocks without it. In the 4 trials that missed one slot, no subscriber reconnected. In the other 2 the block's age passed
1,400 ms, at which a client leaves any node.

**Cost.** Heartbeats are 500 ms apart, so a client can leave a producer that is cut off one slot later than before.

**Test.** "a socket's status tells a producer's partition from a chain without blocks" in
`sdk/typescript/tests/followers.test.ts`.
