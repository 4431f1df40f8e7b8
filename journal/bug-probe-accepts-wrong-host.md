# `epoch schedule` takes any host that accepts connections on the right port for the producer

Status: open.

**Found by:** a tester of the [check of new producers](bug-unconnected-producers-accepted.md), by reading.

**How it showed:** With a wrong host in `producer.peers`, and no right address in the other direction, the command
accepts the change. If the quorum needs that pair, the chain halts until the address is corrected.

**Cause:** The probe does not authenticate.

**Attempts:** The mesh's handshake cannot serve. A node knows only the names of future producers, and admits no key
outside its epoch. Another greeting on that port would be a new protocol, and was not built.

**Test:** `epochs::known_issue_wrong_host_with_the_right_port_counts_as_reachable`.
