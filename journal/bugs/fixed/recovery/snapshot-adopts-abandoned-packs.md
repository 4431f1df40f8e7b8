# A snapshot directly after a node's last pack kept the packs of another branch

**Found by** a tester, by reading the code. A test then showed that the store accepted such a snapshot.

**Cause.** Packs were kept if their heights were adjacent.

**Fix.** A snapshot at the next height must be a child of the final block. Otherwise the node stops.

**Cost.** None.

**Test.** `a_snapshot_on_a_pack_boundary_adopts_no_pack_of_another_branch`.
