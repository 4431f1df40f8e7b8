# More than `f` clocks that stepped stalled the chain, and a repaired step forward halted it

**Found by:** a reviewer; a tester under load reproduced it.

**How it showed:** Of 32 slots, 8 had a block with 3 of 7 clocks an hour behind, and none after 5 clocks had been 40 s
ahead.

**Cause:** The correction had no memory. Without a quorum each producer used its own clock, and it followed a quorum at
once.

**Fix:** Each producer continues the last agreed time by its monotonic clock. It follows a step of over a second only
once no clock shows that time, or once at most `f` have for 10 minutes. A local step has no effect until the next
reading of a peer. Both cases then had 32 blocks in 32 slots. Limiting the rate of block time was rejected: a right
correction of an hour, or a resumed laptop, would take hours.

A tester of that fix corrected three of four clocks and restarted two nodes, which cost 60% of the slots: a new process
knows no agreed time, and followed the quorum while the others held. Any poll of the rejoin gate therefore ends the
hold, which `restart_after_a_correction_of_most_clocks_leaves_one_time` checks. Producers of 0.3.0 never hold, so the
same split can last 10 minutes if a quorum's clocks step during an upgrade.

**Cost:** One producer that keeps the old time delays a right correction of all others by up to 10 minutes.

**Test:** `clock_steps::clocks_that_step_cost_no_slot_while_others_keep_the_agreed_time`, and
`clock_offset::tests::step_is_followed_once_it_is_unanimous_or_has_lasted`.
