# When a follower is ready

## Problem

A follower was ready once it had the height of a ready peer with a path to a producer. A node stays ready
when it is cut off, so a follower that restarted in a minority partition answered from that side's old state.
The simulation did not check followers. With the check, a fixed scenario gave "ready at the stale height 6,
expected at least 17", and 6 of 1,000 generated seeds failed.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Compare the block time with the wall clock | The interface forbids it: a follower whose clock is a day wrong must become ready |
| Peers become unready when blocks stop | It leaves a window as long as the timeout, and a cut-off node has to keep serving reads |
| Poll a quorum of producers with a nonce, as a producer does | Sound, but each of 1,000 followers would have to reach 15 producers, and relay connections are not authenticated |
| Also wait for a block above every height reported in a handshake | Chosen. No clock and no new message |

Only a quorum can certify a new block, so a minority cannot supply one. Handshakes with unready peers count
too, because one of them can hold a slightly newer old block.

## Result and cost

The simulation now requires of every node that it has, when it becomes ready, each block that was final when it
started. Seeds 1 to 4,000 passed. Readiness takes up to one slot longer, and a follower that restarts while the
chain is halted answers `not_ready` until it resumes.

This is evidence of freshness and not a proof. A Byzantine parent can understate its height, and an honest one
can receive an old block after the handshake, as it does for a moment when a partition heals.
