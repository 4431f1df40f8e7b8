# Undoing a forward step of all clocks halted the chain for the length of the step

**Found by** a reviewer.

**Symptom.** With all seven clocks set back by an hour, 11 blocks became final in 120 simulated slots. More than `f`
producers that restarted with such clocks stalled it too.

**Cause.** Block time cannot go back, and a voter waits for its clock.

**Fix.** A final block proves that an honest voter's clock was within 100 ms of its time. That time, continued by
the monotonic clock, is a lower bound for the corrected clock. Without those 100 ms, a leader that proposes early
would move it ahead with every block. The bound runs 2% slow unless more than `f` clocks have reached it. After a
step of 40 s was undone on four real producers, the chain did not pause and all 3,750 calls executed.

**Cost.** Block time stays ahead of the clocks for 50 times the step, and slots are 2% longer meanwhile.

**Test.** `clock_steps::step_of_all_clocks_behind_the_last_block_does_not_halt_the_chain`,
`producers_that_restart_with_clocks_behind_the_last_block_still_vote` and `clock_floor::tests`.
