# Another tab's watcher dropped an executed purchase without reporting it

**Found by** a tester of the clients. With two of three nodes dead, the purchase left the pending list without
`onSettled`.

**Cause.** After the entry had left the storage, the watcher polled once, even if that failed.

**Fix.** It polls until it has the outcome, or a current node does not know the transaction.

**Cost.** None.

**Test.** `sdk/typescript/tests/outages.test.ts`, "a watcher still reports the outcome that another tab has collected".
