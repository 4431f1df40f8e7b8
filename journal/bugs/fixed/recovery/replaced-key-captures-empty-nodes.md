# A replaced operator key kept empty nodes from the chain

**Found by** a model that reviewed the stated limits of 0.5.0. Whoever had the network key and a replaced operator key could sign a recovery from before the replacement. An empty node took it, and then refused every honest peer.

**Cause.** A node judged a recovery by its own state alone, which was too old to show the replacement.

**Fix.** Before it follows a recovery that a peer offers, a node asks its seeds. It refuses for now if none of them follows that recovery and one has later blocks. Once it has those blocks, it judges by the current keys.

**What remains.** A node that reaches no seed with the replacement, or whose seed offers the forged recovery, still follows it. It then knows nothing but the genesis, and the same messages are those of a genuine recovery after a
thief has changed the keys. Recording the keys outside the data directory was rejected for that reason: emptying a node would no longer let it follow such a recovery.

**Cost.** One handshake with each seed before a node follows a recovery. An empty node whose only reachable seeds missed a genuine recovery fetches their blocks first, and must then be emptied again.

**Test.** `empty_node_follows_no_recovery_that_its_seeds_refuse`, which was seen to fail without the fix.
