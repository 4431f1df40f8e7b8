# A slow read can return older state than the client has returned meanwhile

Status: open.

**Found by** a tester of the clients. A response that was delayed by 850 ms gave the old balance after the new one.

**Cause.** The client compared an answer with the height that it had seen when the request began.

**Attempts.** The client compares again on arrival and repeats an overtaken read twice, which fixes the reported case.
It returns the third answer even if that is overtaken too. Without the bound, a read that takes longer than a block
would never end beside a subscription. No read is older than anything returned before it began.

**Cost.** Up to two more requests for a read.

**Test.** `sdk/typescript/tests/reads.test.ts`, "a response that arrives after a newer one is not returned", and the
known issue after it.
