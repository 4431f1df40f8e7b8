# `tx send` blocked if its caller read only stdout

**Found by** a tester of [the logged ids](interrupted-call-hides-id.md). No release has the bug.

**Symptom.** With the default pipes of Node's `spawn`, the command stopped after 3,273 of 6,000 payments. 0.3.0 sent all.

**Cause.** It logged 65 bytes for each line, which filled the pipe of stderr.

**Fix.** A file or a terminal still gets each batch's ids before the request. A pipe or a socket gets only the ids without a printed
result, on SIGHUP, SIGINT, SIGTERM or a failure of stdout. A thread takes the signal with `sigwait` and raises it again, so the
exit status and an ignored signal are as in 0.3.0. All 6,000 payments then executed.

**Cost.** After SIGKILL, a pipe has only [the first ids](interrupted-pipeline-hides-ids.md). A full pipe delays the exit after a signal by 2 s.

**Test.** `tx_send_writes_no_large_batch_to_a_stderr_pipe_if_it_prints_the_results` and
`tx_send_writes_pending_ids_to_a_stderr_pipe_and_ends_by_the_signal`.
