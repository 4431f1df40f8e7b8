# All workers can leave at the start of a segment

**Found by** a run of `deadline_drops_no_run_that_has_started` that hung on a busy machine.

**Symptom.** With eight copies on three cores, 13 of 150 runs hung. The test's deadline waits until workers have run ahead.

**Cause.** A segment admits its first tasks, starts the workers and then plans the rest. If the planning thread was descheduled, the workers finished
and left, and nothing restarted them before the next group of 16 commits. A worker that was leaving also still counted as idle. In a node, that cost only time.

**Fix.** The segment starts a worker after its planning, and a leaving worker looks for tasks once more.

**Test.** The same, unchanged: 450 of 450 runs passed under that load.
