# One wait for the quorum sealed a late block early

**Found by** a model, when a change of the statuses shifted the schedule of `regions::voters_replay_during_the_round_trips_of_a_distant_quorum`.

**Symptom.** With a region lost, a leader with a backlog now and then sealed 105 transactions after 60 ms, instead of 295 after 440 ms. The p99 rose from 1.5 to 2.8 s.

**Cause.** A backlog postpones the seal to one step after the last one. A wait for the quorum of a whole step then ended exactly at that seal.

**Fix.** The seal is postponed to one step after the wait. Of seeds 1 to 18, 3 exceeded the test's 2 s in 0.5.0, 8 after the shift, and 5 with the fix. Those five are above 3.3 s. In the one that was traced,
the region was cut off while producers were still starting, so its substitutes came a rotation later.

**Cost.** A late block with a backlog can take its whole 220 to 500 ms while the quorum lags.

**Test.** `proposer::tests::waits_for_the_quorum_do_not_end_a_late_block_that_has_a_backlog`. It failed with the fix disabled.
