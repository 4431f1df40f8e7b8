# `verify --snapshot` blamed a valid block for a snapshot of another branch

**Found by** a tester of the operator's tools.

**Symptom.** With a snapshot of a branch that a recovery had abandoned, it reported that the resumed chain's next block "breaks
rule R1" (3 of 3 runs). With a snapshot at the last height, it blamed `--from-height`, which was not passed.

**Cause.** The replay applied the next block without comparing its parent with the snapshot, and the default of `--from-height` is
the height after the snapshot.

**Fix.** Both errors name the snapshot. `tx replay` shares the first check.

**Test.** `lost_disks::verify_names_a_snapshot_of_an_abandoned_branch_as_the_cause`.
