# Runs of `tx send` that share an unread stderr pipe block

**Found by** a tester of [the budget for ids](interrupted-pipeline-hides-ids.md), of which it is a regression. The fifth of ten runs in a
shell loop blocked before its request (2 of 2).

**Cause.** Each process counted its own 16 KiB, but they shared the pipe.

**Fix.** The budget counts the pipe's unread bytes. A socket does not report them, so it gets no ids before the request.

**Cost.** After SIGKILL, a stderr socket has no ids, as in release 0.3.0.

**Test.** `tx_send_does_not_block_on_a_stderr_pipe_that_earlier_commands_have_filled`.
