# A voter waited for a speculative run on stale state

**Found by** a tester of contract execution.

**Symptom.** A call of 7 ms held a voter's ledger thread for 196 ms in 1 of 12 trials.

**Cause.** A running task validated only its first 16 reads, and the committing thread waited as long as it
progressed. That thread also ran light tasks early, with no time limit.

**Fix.** At its turn, a task validates all its reads once, and ends unless they are current. The committing thread
cancels its own light task after 1 ms.

**Cost.** One pass over the reads of each awaited task.

**Test.** `only_a_commit_to_a_read_key_or_a_scan_invalidates_a_speculative_run` covers the validation. The limit
has `committing_thread_cancels_its_light_task_after_a_millisecond`. The race itself has no deterministic test.
