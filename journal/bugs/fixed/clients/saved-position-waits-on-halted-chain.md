# With `after`, a subscription to a past range waited silently on a halted chain

**Found by** a tester of the browser clients, whose subscription still waited after 45 s.

**Cause.** The two reads that check the saved block's branch were repeated after `node_stale` without a limit.

**Fix.** That error ends the subscription if no node is current and one has `toHeight`.

**Cost.** One status request to each node after such a read has failed.

**Test.** `sdk/typescript/tests/outages.test.ts`, "a halt at height 100…".
