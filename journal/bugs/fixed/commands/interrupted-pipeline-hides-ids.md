# Ctrl-C on `tx send 2>&1 | tee LOG` left no id in the log

**Found by** a tester of [the deferred ids](send-blocks-on-stderr.md).

**Symptom.** 5 of 5 interrupted payments executed without an id in the log.

**Cause.** A pipe got the ids only after the signal, which also ends the pipe's reader.

**Fix.** A pipe gets the ids before the request while they and [its unread bytes](shared-stderr-pipe-blocks.md) fit in 16 KiB, a quarter of its capacity. Then 0 of 5 ids were missing.

**Cost.** A batch that exceeds the rest of that budget is still logged only after the signal, which needs `tee -i` or `2>FILE`.

**Test.** `tx_send_writes_a_small_batch_to_a_stderr_pipe_before_the_request`. The two earlier tests of pipes now send 300 lines,
which exceed the budget.
