# A producer's backlog missed the turn after a lost view

**Found by** a model, when a further sync at the start shifted the schedule of `leader_that_stops_delays_no_transaction_beyond_900_ms_or_near_its_seal_1_s`.

**Symptom.** A leader froze just after its seal. One holder sent the lost block's transactions to the next leader but one, and they took 1,010 ms. Two of ten seeds showed it.

**Cause.** The next turn had counted as open since the lost block arrived, so the holder took it to be over when it began.

**Fix.** The open turn starts again when the head is abandoned. The same ten seeds then took at most 967 ms.

**Cost.** None known.

**Test.** That simulation, which failed without the fix, and `route::tests::backlog_goes_to_the_turn_that_replaces_an_abandoned_head`.
