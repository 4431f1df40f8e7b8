# A TypeScript subscription skipped the new branch's events after a recovery

**Found by** a tester of the history tools. A feed yielded payments 1, 2 and 6 of a chain that had 1 and 3 to 6.

**Cause.** It resumed from a height, which a recovery reuses.

**Fix.** It resumes with `after`, which names the block, and fails with `branch_abandoned`. For a node of release 0.3.0
it compares the latest block that it has received itself.

**Cost.** Two more requests for each reconnection to a 0.3.0 node, where an idle feed can check only its latest matching
block.

**Test.** `sdk/typescript/tests/outages.test.ts`, "an open subscription fails".
