# A producer whose clock was ahead at its start interpreted contracts as a leader

**Found by** a tester of storage.

**Symptom.** It included no heavy call until block time reached its wrong start time.

**Cause.** The slot from which blocks share native code came from one reading of the clock.

**Fix.** The first block that the node builds lowers that slot.

**Cost.** None.

**Test.** `leader_whose_clock_was_ahead_at_the_start_shares_code`.
