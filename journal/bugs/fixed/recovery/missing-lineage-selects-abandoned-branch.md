# A missing lineage made a restore follow the abandoned branch

**Found by** a model that tested the operator's tools of 0.5.0. One byte of `lineages/1-SALT` changed, which the writer never noticed. After a total loss the import advised deleting the object, and then
exited with 0 on the abandoned branch. A bucket that was emptied under a running writer had the same effect.

**Cause.** That object was the only evidence of a recovery that readers looked for, and a writer stored it once for each start.

**Fix.** Readers also list `incarnations/`, and take a lineage from the copy or the snapshot manifests there. They fail if the highest incarnation has blocks but no
valid lineage. A writer checks both copies every 10 seconds. S3 listings now use a delimiter, so that they return directories as a file system does.

**Cost.** Two small reads every 10 seconds on each writer of a resumed chain.

**Test.** `a_damaged_or_missing_lineage_never_selects_the_abandoned_branch`.
It failed without the fix, and the tester's script no longer shows the bug.
