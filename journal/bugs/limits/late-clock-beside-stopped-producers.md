# With `f` producers down, one clock that is behind at a restart costs most slots

Status: a [stated limit](../../../docs/reference/limits.md). Release 0.4.0 (4ac163fe) has the expected-failure tests that show it.

**Found by** a tester who checked clients' records against the promises. One of four producers was down, and another restarted
after 15 s with its clock an hour behind. 7 of 48 slots had a block, and block time lagged by 20 s. Release 0.3.0 has the bug too.

**Cause.** A clock follows only a quorum, and `q − 1` clocks were right. The last final block bounded the wrong one, but lay behind by
the outage, and the quorum needed that producer's vote.

**Attempts.** A clock that was behind a final block followed the latest time that `f + 1` clocks had reached, until a quorum first
agreed on one. The tester's script then counted 48 blocks in 48 slots. That was undone, because it let
[`f + 1` clocks move block time for good](../fixed/consensus/two-clocks-move-block-time.md). Limiting the correction to twice the clock's distance
from the last block was rejected on paper: after an undone step of a day, `f + 1` clocks could still add another day at each restart.

**Test.** `clock_steps::known_issue_clock_that_is_behind_at_a_restart_costs_slots`.
