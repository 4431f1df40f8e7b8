# `epoch schedule` took any host that accepted connections on the right port for the producer

**Found by** a tester of the [check of new producers](unconnected-producers-accepted.md), by reading.

**Symptom.** With a wrong host in `producer.peers`, the command accepted a change that could halt the chain.

**Cause.** The probe only connected.

**Fix.** The mesh's handshake cannot serve, because it admits no key outside the epoch. The consensus port therefore
answers a fixed request with its producer's public key, which the command compares. Release 0.3.0 does not answer,
so an open port still counts for a target that runs it, or that is not in `--url` while another node runs it.

**Cost.** Anyone who reaches the port learns that public key.

**Test.** `epochs::wrong_host_with_the_right_port_does_not_count_as_reachable` and
`new_producers_count_only_if_they_reach_each_other`.
