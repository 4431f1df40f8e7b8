# A second node with a producer's key can vote while the first one's votes are in no certificate

Status: open.

**Found by:** the developer of the [fix for duplicate keys](bug-duplicate-key-joins-mesh.md).

**How it showed:** With the first node cut off, or slower than the quorum, the second takes its connections and passes
the gate. The key then counts as one of the `f` faults.

**Cause:** The key is a producer's only identity. Peers cannot tell such a node from the replacement of a dead machine.

**Attempts:** Binding a key to an address would break NAT and the documented replacement of a machine. Any timeout lets
the second node in during a longer partition. No fix keeps unaided replacement.

**Test:** `duplicate_key::known_issue_second_node_joins_while_the_first_is_cut_off`.
