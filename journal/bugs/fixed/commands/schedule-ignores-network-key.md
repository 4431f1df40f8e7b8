# `epoch schedule` accepts new producers that the mesh refuses

**Found by** a tester of [the mesh's check of the network key](../consensus/mesh-ignores-network-key.md), of which it is a regression. Two standbys
with only a retired key became ready through a follower that had both keys. The command exited with 0, and the chain halted until
they got the current key (3 of 3 runs).

**Cause.** A probe showed only that a producer key answers at an address.

**Fix.** Its reply also has a tag for each network key, and a peer without a matching one counts as unreachable. These tags differ
from those of the mesh, so they admit nobody.

**Cost.** None known. No release has sent probes.

**Test.** `lost_disks::probe_does_not_reach_a_producer_without_a_shared_network_key`.
