# `bench` reconnected without backoff

**Found by** a tester of the system under load.

**Symptom.** After one pause of a busy follower, its players reconnected at once each time that it closed their
sockets, which kept it behind.

**Cause.** A closed socket was replaced at once, and a failed handshake after a constant 100 ms.

**Fix.** The pause doubles from 100 ms to 3 s, with jitter, until a connection has lasted 5 s. The first failover of
a stable connection is still immediate.

**Cost.** After a long outage a simulated player returns up to 4.5 s later.

**Test.** `players::tests::pause_grows_after_each_failed_handshake`.
