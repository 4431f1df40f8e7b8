# A distant producer stayed behind once another had stopped, and the chain halted

**Found by** a tester of the fixes of consensus.

**Symptom.** With one of four producers 2.2 s away and another killed, no block became final for 120 s, in 4 of 6 runs.
The distant one stayed 6 to 13 blocks behind and reported no lag. Release 0.3.0 halts too, because of its fixed timeouts.

**Cause.** A requested catch-up ended after three connection attempts. The stopped peer refused one in each tick, before
any handshake with a live peer had ended.

**Fix.** Until a peer has answered, the catch-up also waits for the attempts that it has started. The chain then
continued in 6 of 6 runs, after a pause of 8 to 14 s.

**Cost.** If every peer that it tries is stopped or frozen, such a catch-up lasts until the handshake's timeout.

**Test.** `producer_notices_its_lag_over_a_round_trip_of_2200_ms_beside_a_stopped_peer`.
