# A producer whose clock was behind did not ask its seeds at its start

**Found by** a tester of [that check](missed-producer-halts-resumed-chain.md). Release 0.3.0 has no such check.

**Symptom.** A producer that had missed a recovery started with its clock an hour behind, and halted the resumed chain in 2 of 2 runs.

**Cause.** A last block in the future counted as recent.

**Fix.** The check runs if the block is over 10 s from the clock in either direction.

**Cost.** Such a start joins the mesh up to 2 s later.

**Test.** `producer_of_an_undone_epoch_stays_outside_the_mesh_with_a_clock_that_is_behind`.
