# Slow syncs on every producer halted the chain

**Found by** a tester of consensus. Release 0.3.0 has the bug too.

**Symptom.** With `sync_ms` 300 on four real producers, 2 blocks became final in 80 s. With 1,000 on seven, none did. The
simulation, whose syncs do not wait for each other, halted from 600 ms on.

**Cause.** The timeouts of a view were fixed at 850 ms and 1.5 s, and three or more syncs lie within them. Every view timed out.

**Fix.** Each producer keeps a [view timeout](../../../../docs/internals/consensus.md#slow-quorums) that grows once the turns of more
than `f` leaders have timed out, and shrinks with the duration of certified views. It only postpones the engine's timer.
No message and no verdict has changed.

| Real producers, on a busy machine | Final blocks in 80 s before | After | Pause before the first |
|---|---|---|---|
| 4, syncs of 300 ms | 2 | 47 | Under 10 s |
| The same, one of them on release 0.3.0 | | 47 | Under 10 s |
| 21, syncs of 300 ms | | 33 | Under 10 s |
| 7, syncs of 1 s | 0 | 8 | 30 to 35 s |

Each made at least 10 blocks in the first 5 s after the fault. In the simulation, a leader that stopped 1.5 s or 9 s after such a
fault delayed no block beyond 660 ms, with and without the fix.

**Attempts.** The first version never raised the timeout: the peers' votes to nullify arrived after its own timer had fired,
and it then took the view for one that had ended early. Two designs were rejected on paper. A backoff that each final block
resets loses `f + 1` views for every block. Adding a producer's own sync time leaves the fast producers nullifying while
`f + 1` disks are slow.

**Cost.** While the timeout is raised, a leader that sends heartbeats and beacons but no valid block holds its view for up to 12 s.
The chain pauses while the timeout grows: in the simulation for 6 to 13 s with syncs of 1 s, and for 29 to 54 s with 2 s. A new
epoch or a restart begins with the configured timeouts. Views that need more than 12 s still halt the chain, unless the
configured timeouts are higher.

**Tests.** `chain_slows_down_when_the_syncs_of_every_quorum_outlast_the_timeouts`,
`leader_that_stops_after_slow_syncs_have_ended_delays_no_block_beyond_1_s` and `reputation::tests`.
