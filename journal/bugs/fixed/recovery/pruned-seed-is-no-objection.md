# An import from the archive took a pruned seed for no objection

**Found by** a tester of data loss, by reading.

**Symptom.** With seeds whose history starts after the archive's end, `blocks import --from-archive` accepted blocks
that an unmarked recovery could have abandoned. Conversely, a starting node imported nothing if its seed's history
began right after the archive's last block.

**Cause.** A seed that lacked the block looked like one that was stopped.

**Fix.** A seed's first block confirms its parent. If a seed has a longer chain and none confirms the block, the
command refuses and names the remedies.

**Cost.** Such an import needs another seed, or none.

**Test.** `archive_restore::a_seed_confirms_the_parent_of_its_first_block_and_no_earlier_one`.
