# A vote for another block counted as a timely vote

**Found by** the simulation `producers_that_do_not_vote_enlarge_no_block`, once busy producers declined their turns. It had a gap of 3.1 s in finality.

**Cause.** The reputation noted each vote to notarize, whichever block it named. A faulty producer that proposed in a view which it had lost to a substitute so "voted in time". With only `f + 1` leaders left, one such vote cleared its record.
The next leader then sized its block for that producer's claimed speed, and the slow voters that the quorum really needed took seconds. It could also be asked for a block that it did not have.

**Fix.** Only a vote for the notarized block counts.

**Tests.** That simulation failed without the fix. `votes_for_other_blocks_count_as_missing` is the unit test.
