# A producer on a new address could not join the mesh

**Found by** a model that tested consensus in network namespaces.

**Symptom.** A producer whose old address dropped packets reached all its peers, and they refused it. With one other producer down, the chain halted for 70 s.

**Cause.** Commonware refuses a peer while its own dial to that peer is open. An unanswered dial stays open for 3 s, and the next one starts within 20 ms.

**Fix.** A producer that has refused a peer starts no further dial to it for 8 s, unless a handshake with that peer ends. The same restart then gave six blocks after 9.9 s.

**What failed.** The first version also reacted to a refusal just after a handshake. Two producers whose dials had crossed then both stopped dialling, one of them by its schedule, and a simulated producer joined after 3.5 s.
Cancelling the open dial would save up to 3 s, but the refused key is not authenticated, so anyone could cancel dials.

A tester then put a proxy without a backend at the old address, which accepts and closes after 3 s. Each failed handshake ended the wait, and the chain halted for over 79 s. Once handshakes have failed for 6 s,
a pause of the same length now follows each. Pausing from the first failure kept two producers with crossed dials apart for over 5 s.

**Cost.** Such a producer joins up to 3 s later than one whose old address refuses connections, and up to 9 s later behind a proxy.

**Test.** `progress::restarted_producer_whose_port_drops_connections_completes_the_quorum` and the test with a proxy beside it. Each failed without its fix.
