# A copy of a running node that prunes refused to start

**Found by** a tester of recovery.

**Symptom.** If `history/` was copied before `state/`, the node stopped and advised moving the directory away.

**Cause.** The copy's checkpoint is ahead of its blocks. A node with every block rebuilds the state, but a pruned
one cannot, and the store keeps no earlier checkpoint.

**Fix.** The node fetches the blocks in between from a seed, or else from its archive. It verifies their links,
signatures, certificates and bodies, and that they lead to the checkpoint's block. It deletes nothing. If no source
has them it still stops, because the next block needs their seeds and transaction ids.

**Cost.** The download precedes the start.

**Test.** `damaged_state::pruned_copy_whose_state_is_ahead_of_its_blocks_starts` and
`pruned_copy_gets_the_blocks_of_its_state_from_the_archive`.
