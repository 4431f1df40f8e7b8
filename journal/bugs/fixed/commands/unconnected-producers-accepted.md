# `epoch schedule` accepted new producers that could not reach each other

**Found by:** a tester of the operator's tools.

**How it showed:** Three ready nodes that listed only the old producers replaced three of four, and the chain halted.

**Cause:** Readiness proves only a relay connection.

**Fix:** A node with a producer key opens a TCP connection to each address in `producer.peers` every 4 s, and
`/v1/status` lists those that accept. The command requires a quorum in which each pair with a new producer has one
direction. Listing only the configured names would miss firewalls and wrong ports. The probe does not authenticate,
because the mesh admits no future producer. A node of 0.3.0 reports nothing, and counts as reaching only the producers
that stay.

A tester of that fix gave relay ports as peer addresses, which accept connections too. The status therefore has the
probed ports and the node's own, and the command compares them. A [wrong host](probe-accepts-wrong-host.md) passes.

**Cost:** One connection for each peer in 4 s, and one more field in the status. A refusal takes 10 s.

**Test:** `epochs::new_producers_count_only_if_they_reach_each_other`.
