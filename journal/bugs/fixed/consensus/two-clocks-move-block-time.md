# After an undone step, a restart let `f + 1` wrong clocks move block time for good

**Found by** a tester of recent fixes. No release has the bug.

**Symptom.** All four clocks stepped 3 s forward and back. The producers then restarted, two of them with clocks a day ahead. Block time
jumped by a day, from which it returns in 50 days.

**Cause.** A [fix for lost slots](../../limits/late-clock-beside-stopped-producers.md) let a restarted producer whose clock was behind the last
final block follow `f + 1` clocks, without a limit. After an undone step, every correct clock is behind that block.

**Fix.** That rule is removed, so a clock follows only a quorum.

**Cost.** The bug that it had fixed is open again.

**Test.** `clock_steps::restart_after_a_step_back_ignores_clocks_that_are_ahead`.
