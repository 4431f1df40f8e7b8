# A slow disk can end only the losing path as `time_exceeded`

Status: open.

**Found by** a tester of contract execution.

**Symptom.** With 25 ms for each read, 34 of 35 losses that read six rows were cancelled, and no win.

**Cause.** After its draw a light run has 64 ms, and only its longest wait was exempt.

**Attempts.** Up to 128 ms more of the action's waits are exempt, with which all 12 losses and 18 wins of the
tester's case executed. That is what the timeouts of a view leave. A path that waits over about 200 ms is still
ended: letting it go on would lose the view, which cancels every draw in the block. The reads cannot precede the
draw, because the draw selects them. A game avoids this by reading its rows before it draws.

A second attempt also exempted the action's first 16 waits, however long they took. It helped a single producer.
With four, it only turned the visible failures into lost views, after which the player drew again, so it was not
adopted. Each path of a loss read six rows, on a machine with other load:

| Producers | Each read | Wins, losses and `time_exceeded` | The same with 16 exempt waits |
|---|---|---|---|
| 1 | 60 ms | 17, 8, 5 | 15, 15, 0 |
| 1 | 150 ms | 19, 2, 9 | 20, 10, 0 |
| 4 | 60 ms | 80, 41, 29 | 125, 55, 0 |
| 4 | 150 ms | 51, 2, 7 | 83, 7, 0 |

In three runs each of the third row, restarts included, 7 turns ended as `silent` or `timeout` without it, and 29
with it. The tester's script counts only `time_exceeded`, so it passed. A full fix needs a draw that survives its view.

**Cost.** A seal can be 128 ms later.

**Test.** `a_few_slow_reads_do_not_cancel_a_draw` passes, and `known_issue_many_slow_reads_cancel_a_draw` is
expected to fail.
