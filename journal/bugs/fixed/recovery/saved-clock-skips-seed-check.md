# A producer whose clock restarted at its shutdown time did not ask its seeds

**Found by** a tester of [the fix for late clocks](late-clock-skips-seed-check.md). Release 0.3.0 has no such check.

**Symptom.** A producer that had missed a recovery started with its clock 3 s after its stop, as a machine without a working
real-time clock does. It halted the resumed chain in 3 of 3 runs.

**Cause.** The check ran only if the last block was over 10 s from the clock.

**Fix.** It runs at every start. In one run of the tester's script, the producer then stayed outside and the chain continued.

**Cost.** While a seed does not answer, a quick restart joins the mesh up to 2 s later too.

**Test.** `producer_of_an_undone_epoch_stays_outside_the_mesh_with_the_clock_of_its_shutdown`.
