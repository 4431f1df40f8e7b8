# A producer 1.8 s away did not regain its consensus connections

**Found by** a tester of the network, who delayed one producer by 1.8 s and paused it for 5 s. It stayed stale. Without the
pause it kept its connections and was current.

**Causes.**

1. A dial and a handshake could each take 3 s, and need up to two round trips.
2. Every 3 s of silence replaced a peer's connection, also one that was too new to have delivered a message.
3. Two producers refuse each other while both dial. One of them suspended its dials for 2 s, which covers round trips of 400 ms.
4. Once connected, the producer stayed 3 to 14 blocks behind. It ignored streams more than 8 blocks ahead, and more blocks than
   that pass while it fetches a range.

**Fix.** A dial and a handshake may take 6 s, of which the TCP connect keeps 3 s. Silence counts from one round trip after the
handshake. Two refusals that each took over 400 ms suspend the dials to that peer for seven round trips. Streams are replayed
up to 16 blocks ahead. The real producer was then connected 8 s after its pause, and current after 12 s.

**Attempts.** With the handshake's limit left at 3 s, the listener timed out if the whole delay lay on the dialler's side. Longer
suspensions for every silent peer were rejected on paper, because they delay a peer that lacks the other's address.

**Cost.** An idle connection holds one of the 512 handshake slots for 6 s instead of 3 s. A host that loses power during a
handshake is refused for up to 6 s. A lagging node queues up to 16 streamed blocks instead of 8. Release 0.3.0 keeps its
limits: beside two such producers of four, the distant one stayed unreachable for them and fell further behind.

**Tests.** `producers_connect_over_round_trips_of_seconds` and
`distant_producer_regains_its_connections_and_the_streams_after_a_pause`.

**Changed test.** The new timers changed which messages the simulation loses, and seed 1 of
`message_loss_of_28_s_makes_a_producer_decline_turns` declined no turn instead of 3. Of seeds 1 to 40, 15 decline at least 3
with the old timers and 16 with the new ones, with 2,511 final blocks in both cases. The test now checks all 40 runs, and requires 3
declined turns of 12 seeds, not of seed 1.
