# A faulty peer can make a node buffer two responses of 96 MiB

Status: open.

**Found by** a reviewer of the relay network.

**Symptom.** A scripted peer with the network key announces 90 MiB, and the node keeps reading. A
[longer run](../fixed/node/stripped-run-fills-memory.md) is bounded by what honest leaders make. A faulty producer can likewise occupy one core of a peer with
messages that need decoding.

**Cause.** Only the certificate at the end of a response proves it, and the blocks that one certificate covers must
fit in one response.

**Attempts.** The limit was 256 MiB. [Checking blocks while they arrive](../fixed/node/stored-long-run-blocks-catch-up.md)
needs no new format, and ends a response of garbage after 1 MiB. It cannot bound the buffer, because real blocks
without their certificates pass every check, and are exactly what an honest long run looks like. It is therefore the
last resort after two rounds over all peers, which allowed a limit of 96 MiB. A lower one would put those rounds, at
four connections a second, before the runs of up to 86 MiB that an ordinary stall leaves.

**Not tried.** A request for the headers up to the next certificate would prove each block before it is read, and bound a response to one block. Peers
of release 0.4.0 lack it, so only protocol version 5 could require it. A node with 8 cores now has 16 requests in flight instead of 4, each of which
can hold 16 MiB.

**Test.** `access::known_issue_faulty_peer_fills_a_large_buffer`.
