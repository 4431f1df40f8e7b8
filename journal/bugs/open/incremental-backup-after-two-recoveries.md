# After two recoveries from snapshots, an incremental backup can leave a gap

Status: open.

**Found by** a model that tested backups, in two of two runs. After two recoveries since the last backup, `blocks export --from-height` exits with 0, but omits blocks that have replaced saved ones. A restore then fails at the gap.
A backup without `--from-height`, or a snapshot, is whole.

**Cause.** The export starts at a recovery that can have replaced saved blocks. If the node was restored from a snapshot after the first recovery, it has neither the slot of that fork nor the blocks after it.

**Why it is open.** Starting at the latest recovery whenever an earlier one is unknown would export the same blocks again in every later backup. The command would need the id of the last saved block.

**Test.** `known_issue_incremental_backup_after_two_recoveries_from_snapshots_leaves_no_gap`.
