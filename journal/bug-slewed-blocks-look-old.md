# New blocks are reported as seconds old while block time is ahead of the clocks

Status: open.

**Found by** a tester of clocks.

**Symptom.** Ages reached 4.8 s, of the 5 s after which a node is stale. No node became stale in these runs.

**Cause.** Block time runs slow then, and loses more with each late finalization. The API discounts a lasting delay
only after 30 to 60 s.

**Attempts.** Running 2% slow instead of 5% lowered the highest age on an undisturbed chain from 3.5 to 2.0 s. With
a pause of 0.8 s every 6 s it is still 4.1 s, against 1.5 s without the step. The loss at a late block is what
[keeps the producers together](bug-clock-bounds-never-converge.md).

**Cost.** Block time needs 50 times a step to return, not 20.

**Test.** `clock_floor::tests::known_issue_late_finalization_sets_the_bound_back`.
