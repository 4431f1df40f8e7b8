# An aborted watcher removed an executed transaction without reporting it

**Found by** a tester of the clients, who reloaded during a transfer and aborted the new watcher after 100 ms. No
`onSettled` followed, and the next click paid again, in 5 of 5 trials. Release 0.3.0 does the same.

**Cause.** The watcher checked its signal only before each request, and removed the transaction after the answer.

**Fix.** It checks again directly before the removal, and otherwise leaves the transaction stored.

**Cost.** None known. The transaction stays stored until another watcher or an identical call collects it.

**Test.** `sdk/typescript/tests/double-payments.test.ts`, "a watcher that is aborted during its request…".
