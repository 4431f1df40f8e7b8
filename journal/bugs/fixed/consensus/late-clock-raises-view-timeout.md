# A late clock raised the view timeout to 12 s

**Found by** a tester of recent fixes. No release has the bug.

**Symptom.** One of four producers was down, and another restarted after 20 s with its clock 15 s behind. Blocks came up to 24 s apart,
against 3.3 s with release 0.3.0.

**Cause.** The late producer [delays its vote](../../limits/late-clock-beside-stopped-producers.md), so the turns of the other leaders timed out.
The [view timeout](../node/slow-syncs-halt-chain.md) took that for a slow quorum.

**Fix.** The view timeout neither applies nor grows while a producer has read a quorum of clocks and no quorum of them lies within 1.5 s.
`f` producers cannot cause that while the others answer. The tester's script then counted 23 blocks in 70 s instead of 3, at most 3.3 s
apart. With all producers up and two late clocks, it counted 44 instead of 6.

**Cost.** Slow syncs halt the chain while the clocks are split, as in release 0.3.0. That includes clocks that stepped and would
otherwise cost nothing. A clock that is behind by only a few seconds no longer gains from longer views.

**Tests.** `clocks_that_are_behind_at_a_restart_do_not_raise_the_view_timeout` and
`neither_f_wrong_clocks_nor_missing_readings_split_the_clocks`.
