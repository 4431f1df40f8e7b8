# After a recovery, an open TypeScript client failed every read until the chain regained its height

**Found by** a tester of the clients. Reads failed with `node_behind` on a healthy chain.

**Cause.** The minimum height only grew.

**Fix.** The client forgets it when a current node has a later slot at a lower height, or a feed gets
`branch_abandoned`. If it has no slot to compare, it forgets a height that is five minutes old after one read has found
only current nodes below it.

**Cost.** One status request for each round of attempts that finds a current node behind.

**Test.** `sdk/typescript/tests/outages.test.ts`, "an open client reads the new branch", and the test after it.
