# An idle feed makes each failover of the TypeScript client slower

**Found by** a model that watched a row that never changed, and froze the socket's follower every 6 s. The failover grew from 1 to 5 s.

**Cause.** A feed [counts the probes that time out before it advances](probes-starve-large-message.md), because its own large message may be in their way.
An idle feed advances only through a `status`, and a client whose calls succeed asks for none. So each frozen node quadrupled the next timeout.

**Fix.** A feed that resumes with such a count asks for the status every 0.6 response timeouts, until its position has advanced. These requests have no timeout,
so a large message is not cut off earlier than before.

**Test.** In `scripted-sockets.test.ts`, "an idle feed does not make repeated failovers slower", and the conformance case of that name. Both failed without the
fix, the second for TypeScript alone.

**Cost.** One or two small messages for each idle feed after a probe's timeout. A node that freezes within about a second of the resumption still gets the longer timeout.
