# A subscription to a past range waited silently for as long as the chain was halted

**Found by** a tester of the clients' fixes, by reading. A scripted node confirmed it.

**Cause.** A subscription [takes no blocks from a stale node](../recovery/typescript-client-accepts-abandoned-blocks.md), and
retries without a limit.

**Fix.** If a stale node has the whole range and no current node answers for `retryTimeoutMs`, the subscription fails
with `node_stale`, like `getBlock`. The message names `allowStaleReads`. Delivering the blocks by default was rejected:
a node that a recovery has left on an abandoned branch answers exactly like a node of a halted chain.

**Cost.** Such a subscription does not outlast a halt of over 15 s.

**Test.** `sdk/typescript/tests/outages.test.ts`, "a subscription to a past range fails like a read, unless it allows
stale reads".
