# Behind a proxy, one restored follower made the client discard purchases and end feeds

**Found by** a tester of the clients. A third of the players paid twice, and a third of the feeds failed. After the fix,
0 of 12 each.

**Cause.** The client counted URLs as nodes, so a proxy's first `history_unavailable` was every node's.

**Fix.** A URL counts as exhausted after 32 such answers. A transaction whose outcome is pruned everywhere stays stored
until an identical call has been told of it.

**Cost.** A request for history that no node has is sent 32 times to each URL.

**Test.** `sdk/typescript/tests/double-payments.test.ts`, "behind a proxy with two pruned followers and a complete one",
and the test after it.
