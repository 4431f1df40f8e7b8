# A deep follower could take minutes to learn of a shallower vacancy

**Found by** a developer who repeated the tests on a busy machine.

**Symptom.** `relay::deep_follower_moves_to_a_shallower_vacancy_without_missing_a_block` failed in 11 of 80 runs
with one seed: after 400 slots a follower was still at depth 3.

**Cause.** A producer's child probed only producers, and deep followers probe only followers, so its address spread
only through the rare probes of depth 2. The runs differ despite their seed, because Tokio's `watch` channel wakes
its receivers in an unseeded order. The network's tests, unlike the simulation's, do not sort those wakes.

**Fix.** A producer's child shakes hands with a random follower every few seconds, and the unchanged test passed 200
of 200 runs. A first attempt made that an ordinary probe. Distant children then moved below near followers instead
of near producers, which `followers_spread_over_the_near_producers` caught.

**Cost.** One more handshake about every nine ticks for each child of a producer.

**Test.** The test above.
