# Each concurrent repeated call opened its own HTTP connection

**Found by** a tester of the browser clients. With 1,000 concurrent calls on one WebSocket, a Node.js process had 1,022
descriptors in place of 172.

**Cause.** The [check of an estimate](outdated-limit-waits-for-expiry.md) had no limit on its concurrency.

**Fix.** A client runs 64 checks at a time. The others wait within the check's timeout, after which their estimates
stand. Such a timeout does not probe a node that answers other checks.

**Cost.** In a burst of more checks than fit into 500 ms, the rest are sent unchecked, so their refusals can
[take until the expiry](refusal-waits-for-expiry.md).

**Test.** `sdk/typescript/tests/double-payments.test.ts`, "…200 concurrent calls make … checks, 64 at a time".
