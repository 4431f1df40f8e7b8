# A node that met a corrupt state page in a request stayed ready

**Found by:** a tester of recovery.

**How it showed:** The 40 players of one page got `not_ready` from a follower that reported `ready`.

**Cause:** Admission and the API turned the fault into an answer. Only replay and checkpoints stopped the node.

**Fix:** The page log reports each failed read or checksum, from any reader, to a task that stops the node. A page with
a valid checksum but the wrong hash, which only a misdirected write leaves, was [a separate bug](wrong-page-stays-ready.md).

**Cost:** One damaged page stops the node, as it does during replay.

**Test:** `damaged_state::corrupt_page_that_only_a_request_reads_stops_the_node`.
