# An incremental backup after a recovery left a gap

**Found by** a model that tested the operator's tools, by reading. The test confirmed it.

**Symptom.** With a backup up to block 1,000 and a recovery from block 800, the documented `blocks export --from-height 1001` succeeded. No file had the new blocks 801 to 1,000, so no later one could be restored.

**Cause.** A height does not say on which branch the previous backup ended.

**Fix.** Abandoned blocks have slots that the resumed chain left empty, which bounds their number. Within that distance of a recovery, an export without `--to-height` warns and starts at the recovery. It fails if no node has those blocks.
An option that names the previous file would be exact, but existing scripts would keep the gap.

**Cost.** For about as long as the lost blocks and the outage took, each incremental backup repeats the blocks since the recovery. A restore skips those.

**Test.** `incremental_backup_after_a_recovery_has_the_blocks_that_replace_the_saved_ones`. It was seen failing without the fix.
