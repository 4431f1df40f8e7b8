# A second tab that followed the guide sent a transaction that the first had reported as refused

**Found by** a tester of the clients. Tab B passed the transaction of a `PendingTransactionError` to
`submitTransaction`, while tab A called again. Both executed.

**Cause.** Only the watcher waited for the 3 s in which the storing tab counts its copy as the only one.

**Fix.** Every transaction that was found in a storage is only polled for 6 s, and sent afterwards only while it is
still stored.

**Cost.** The second tab sends 6 s later, and learns of a refusal at the expiry.

**Test.** `sdk/typescript/tests/double-payments.test.ts`, "sends a pending transaction only if it stays stored".
