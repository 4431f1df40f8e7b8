# A node on an abandoned branch served its blocks if pruning hid the conflict

**Found by** a review of an earlier fix, and by rerunning a history tester's script.

**Symptom.** A follower that had missed a recovery kept answering from the abandoned branch, marked as stale. With
an archive it rightly refused its peers' snapshot, which would have deleted the only copy of once final blocks, so
this lasted until it was emptied.

**Cause.** A conflict needed two blocks of adjacent or equal heights. Peers could have pruned the node's next block,
or the node the height of their last one.

**Fix.** A node that finds only peers without its next block gives stale answers only on its admin address, until it
applies a block or a snapshot. A certified block with a lower height and a later slot is a conflict.

**Cost.** A node that is merely too far behind withholds its stale answers too. Such a writer answers `not_ready` on its
public address even for blocks that no other node has. That is deliberate, since those are the blocks that a recovery
would have abandoned. The error is retryable, and the admin address serves them.

**Test.** `lost_disks::node_whose_peers_have_pruned_its_next_block_serves_no_blocks_until_it_gets_that` and
`pruned_node_recognizes_a_branch_that_ends_below_its_first_block`.
