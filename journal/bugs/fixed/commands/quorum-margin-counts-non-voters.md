# `quorum_margin` counted producers that could not vote

**Found by:** a tester of the operator's tools.

**How it showed:** With one of four producers emptied and at height 0, the margin was 1. Stopping another halted the
chain.

**Cause:** Any message made a peer count.

**Fix:** A peer counts while it sends heartbeats of the current epoch. One that polls, catches up or has diverged adds a
`NotVoting` message. My first version still counted any traffic, and the tester's script failed on it: a producer in an
ended epoch sends no control message at all.

**Cost:** A new kind of control message, which 0.3.0 drops. A peer of that release counts as a voter in its epoch.

**Test:** `engine::quorum_margin_leaves_out_a_connected_producer_that_cannot_vote`.
