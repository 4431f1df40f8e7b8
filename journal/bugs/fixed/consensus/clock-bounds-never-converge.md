# Producers that started apart lost most slots while block time was ahead

**Found by** a tester of clocks.

**Symptom.** After an undone step, seven producers that started 3 s apart filled 23% of the slots.

**Cause.** Each [bound](undone-clock-step-halts-chain.md) counted from its process's start, and all ran at one
rate.

**Fix.** Each new final block lowers a bound to at most 500 ms after its proven time. The same run then filled 95%
of the slots, all that a rate of 95% allows. A quorum that needs a producer of 0.3.0 still waits for the clocks.

**Cost.** While block time is ahead, a block that takes over 400 ms to become final delays the next ones.

**Test.** `clock_steps::producers_that_start_apart_agree_again_while_block_time_is_ahead` and `clock_floor::tests`.
