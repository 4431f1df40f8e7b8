# A second tab got an error that invited it to repeat the first tab's call

**Found by** a tester of the browser clients. Two tabs sent one change of keys 450 ms apart. The second one's simulation
failed with `stale_account_change`, and calling again executed the change twice, in 22 of 40 trials.

**Cause.** A call looked for an identical transaction only at its start and after signing, so an error in between came first.

**Fix.** Such an error becomes a `PendingTransactionError` if there is an identical transaction. It costs nothing.

**Test.** `sdk/typescript/tests/double-payments.test.ts`, "a second tab reports the call that has made its simulation fail…".
