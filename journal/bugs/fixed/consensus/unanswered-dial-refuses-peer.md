# A producer on a new address could not join the mesh

**Found by** a model that tested consensus in network namespaces.

**Symptom.** A producer whose old address dropped packets reached all its peers, and they refused it. With one other producer down, the chain halted for 70 s.

**Cause.** Commonware refuses a peer while its own dial to that peer is open. An unanswered dial stays open for 3 s, and the next one starts within 20 ms.

**Fix.** A producer that has refused a peer starts no further dial to it for 8 s, unless a handshake with that peer ends. The same restart then gave six blocks after 9.9 s.

**What failed.** The first version also reacted to a refusal just after a handshake. Two producers whose dials had crossed then both stopped dialling, one of them by its schedule, and a simulated producer joined after 3.5 s.
Cancelling the open dial would save up to 3 s, but the refused key is not authenticated, so anyone could cancel dials.

**Cost.** Such a producer joins up to 3 s later than one whose old address refuses connections.

**Test.** `progress::restarted_producer_whose_port_drops_connections_completes_the_quorum`, which failed without the fix.
