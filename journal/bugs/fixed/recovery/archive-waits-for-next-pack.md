# After a recovery across a gap, archived and lost blocks got 503 until the next pack

**Found by** a model that tested restores, in four of four runs.

**Symptom.** A node that started from a snapshot answered `archive_unavailable` for lost blocks, and for all archived ones if it was empty, for up to 128 blocks. On a halted chain that never ended.
`chain resume` also said that the node lacked blocks that it had below the gap.

**Cause.** Linking started at the pack with the node's first block, and waited until the chain had completed that. The command printed the archive's gap as the node's.

**Fix.** Linking treats an incomplete pack as a gap that is no failure yet, and links the packs below it by their seeds at once. The command lists the missing and the stored blocks apart. The archive's record still covers its
whole gap, which is what other nodes lack.

**Cost.** One listing of the packs after each start from a snapshot.

**Tests.** `a_recovered_node_reads_the_archive_before_the_chain_has_completed_a_pack` and `a_recovery_names_only_the_missing_blocks_as_lost`. Both were seen failing without the fix.
