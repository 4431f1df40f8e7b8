# The TypeScript failover test sometimes drained a node that its client did not use

**Found by** a run of the suite on a busy machine. The client had opened sockets to one node, where the test expects
two.

**Cause.** The preceding test cuts p0 off for less than 5 s. After the heal p0 still counts as ready, so the set-up went
on; a moment later p0 learned of its lag and became stale. With logging, p0 closed the socket with 1013 before the drain
in 5 of 6 runs, which passed only because of that close. A client that starts slightly later never connects to p0.
With p0 made stale on purpose, the earlier test fails in this way and the present one passes.

**Fix.** The set-up waits until every node has a new block. The test faults the node that holds the socket, and plays on
until another node does, which is stricter.

**Cost.** Half a second for each test.

**Test.** `sdk/typescript/tests/failover.test.ts`, "on a WebSocket, moves and a subscription have no gap or repeat".
