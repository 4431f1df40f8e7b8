# A slow read returned older state than the client had returned meanwhile

**Found by** a tester of the clients. A response that was delayed by 850 ms gave the old balance after the new one.

**Cause.** The client compared an answer with the height that it had seen when the request began.

**Failed attempt.** Comparing again on arrival and repeating twice fixed the reported case, but returned the third
answer unchecked. Without that bound, a read that takes longer than a block never ends beside a subscription. Proven
reads, totals and the histories of pruned nodes were not checked at all.

**Fix.** Every read, block and receipt passes through one ordering. From a read's third attempt on, newer results wait
for it, for at most twice the previous attempt's duration plus the response timeout. A read that is still overtaken
after `retryTimeoutMs` fails with `node_behind`.

**Cost.** A slow read beside a feed runs three times, and delays that client's blocks and receipts during the third. A
proven read can call `getStateRoot` more than once.

**Test.** `sdk/typescript/tests/read-order.test.ts`.
