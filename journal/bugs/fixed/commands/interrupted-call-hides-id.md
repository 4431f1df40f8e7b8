# An interrupted command never showed the id of its transaction

**Found by** a tester who followed the manual.

**Symptom.** `contract call` got SIGINT or SIGTERM while the chain was halted, and printed nothing. The transfer
executed later, and a rerun paid again. With stdout on a full disk, the error named neither the id nor the outcome.

**Cause.** The id was first printed with the result, and the random salt is stored nowhere. In `tx sign | tx send`, only
the pipe held the ids.

**Fix.** Each command that sends one transaction logs its id before the first request, and `tx send` logs the ids of
each batch. A failure to print the result names the id and the status. A signal handler was rejected: it misses SIGKILL,
and a shell loop continues after a command that handles Ctrl-C and exits. `account import` needs no ids, because an
account cannot be created twice.

**Cost.** 65 bytes of stderr for each line of `tx send`, which [blocked on an unread pipe](send-blocks-on-stderr.md)
and now go only to a file or a terminal. A `METERCHAIN_LOG` level above `info` hides the ids.

**Test.** `interrupted_command_has_logged_the_id_of_its_transaction`,
`failed_output_reports_the_outcome_of_the_transaction`.
