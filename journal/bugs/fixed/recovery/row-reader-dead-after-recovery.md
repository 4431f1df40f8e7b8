# After a recovery, a client that had read only rows failed with `node_behind`

**Found by** a tester of the clients' fixes: `getRow` expected height 27 from a chain at height 12.

**Cause.** The client recognizes a new branch by a later slot at a lower height, and a row's answer names no slot.

**Fix.** Every response has the header `Meterchain-Slot`. With nodes of release 0.3.0, [the five-minute
rule](typescript-client-dead-after-recovery.md) still applies.

**Cost.** About 25 bytes in each response.

**Test.** `sdk/typescript/tests/outages.test.ts`, "an open client that has read only rows since the fork reads the new
branch", and "a response names the slot of its height, and the epoch" in `client.test.ts`.
