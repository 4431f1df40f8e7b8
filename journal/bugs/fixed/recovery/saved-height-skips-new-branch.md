# A service that resumed a subscription from a saved height skipped a recovery's blocks

**Found by** a tester of the clients' fixes, by reading. A scripted node confirmed it.

**Cause.** `SubscriptionOptions` took only `fromHeight`, and a height does not name a branch.

**Fix.** The option `after` takes the height and slot that every block and receipt has. The subscription fails with
`branch_abandoned` if the chain has another slot at that height, or has reached the slot below it.

**Cost.** Two requests when such a subscription starts. A service must save the slot too.

**Test.** `sdk/typescript/tests/outages.test.ts`, "a subscription from a saved position".
