# `getAccountTotals` returned partial sums from a 0.2.0 node

**Found by** a tester of the history tools. It counted 1 of 147 transactions.

**Cause.** The client relied on a check that 0.2.0 lacks.

**Fix.** It compares the range's start with the node's first block, and throws `history_unavailable`.

**Cost.** One more request on a pruned node.

**Test.** `sdk/typescript/tests/outages.test.ts`, "totals fail unless its history covers the range".
