# A slow disk can end only the losing path as `time_exceeded`

Status: open.

**Found by** a tester of contract execution.

**Symptom.** With 25 ms for each read, 34 of 35 losses that read six rows were cancelled, and no win.

**Cause.** After its draw a light run has 64 ms, and only its longest wait was exempt.

**Attempts.** Up to 128 ms more of the action's waits are exempt, with which all 12 losses and 18 wins of the
tester's case executed. That is what the timeouts of a view leave. A path that waits over about 200 ms is still
ended: letting it go on would lose the view, which cancels every draw in the block. The reads cannot precede the
draw, because the draw selects them. A game avoids this by reading its rows before it draws.

**Cost.** A seal can be 128 ms later.

**Test.** `a_few_slow_reads_do_not_cancel_a_draw` passes, and `known_issue_many_slow_reads_cancel_a_draw` is
expected to fail.
