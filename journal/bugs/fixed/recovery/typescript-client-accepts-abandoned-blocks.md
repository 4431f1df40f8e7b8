# The TypeScript client returned abandoned blocks and histories from a stale node

**Found by** a tester of the history tools and a tester of the clients. `getBlock`, an HTTP subscription and histories
used a follower that the recovery had not emptied, although a ready node was listed.

**Cause.** Blocks and receipts counted as immutable, so staleness was ignored. A longer history outranked a current one.

**Fix.** A stale node's block, receipt or stream is used only with `allowStaleReads`. A block or stream also requires
that no current node has answered, and a current history comes first.

**Cost.** On a halted chain, reading blocks and receipts needs `allowStaleReads`.

**Test.** `sdk/typescript/tests/outages.test.ts`, "after a recovery".
