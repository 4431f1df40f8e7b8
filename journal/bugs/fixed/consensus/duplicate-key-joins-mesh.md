# A second node with a producer's key took the connections of restarted peers

**Found by:** a tester of access control.

**How it showed:** Its gate collected a reply from each peer that restarted, and once it opened.

**Cause:** A peer keeps the first connection for a key, and both nodes raced for it.

**Fix:** A node whose gate is closed leaves the mesh after four certificates with its signature in views in which it has
not voted. It returns after 10 s without one.

**Cost:** A replacement for a producer that was running until just then votes up to 10 s later.

**Test:** `duplicate_key::second_node_stays_out_of_the_mesh_while_it_sees_votes_of_the_first`.
