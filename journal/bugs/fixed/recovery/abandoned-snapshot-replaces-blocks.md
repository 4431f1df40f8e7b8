# Live nodes replaced their final blocks with a snapshot of an abandoned branch

**Found by** a tester of the operator's tools.

**Symptom.** A pruned node that had missed a recovery returned with its longer branch. Every node that prunes
installed its snapshot, and a final transfer of the resumed chain vanished without a warning.

**Cause.** Only heights were compared. The peer's height counted as certified, and no node had the next block, so
that block counted as pruned.

**Fix.** A higher block whose slot is not later than the final block's is a conflict, at the handshake and before a
snapshot is installed. The node keeps its blocks and saves the evidence.

**Cost.** Such a node now stops its peers, as one with a complete history already did.

**Test.** `snapshot_sync::snapshot_of_a_longer_conflicting_branch_replaces_no_final_block` and
`higher_block_with_an_earlier_slot_conflicts`.
