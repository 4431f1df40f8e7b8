# One missed slot makes the TypeScript clients that wait for a block reconnect

Status: open.

**Found by** a review of the journal. A scripted node confirms it. Nothing is lost; each such client makes one
handshake.

**Cause.** The client leaves a node whose latest block is 900 ms old. From one connection, a missed slot looks like a
node that is cut off.

**Attempts.** Considered, not built: a higher limit breaks the promise to leave a failed node within about a second, and
asking another node first costs about as much as the handshake.

**Test.** `sdk/typescript/tests/scripted-sockets.test.ts`, "known issue: one missed slot makes a waiting client
reconnect".
