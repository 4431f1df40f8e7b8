# The gap of a recovery counts as a failure of the archive forever

Status: open.

**Found by** a tester of the operator's tools.

**Symptom.** After a recovery from a snapshot that is newer than the archive, `archive_errors` keeps rising on every
node that reads the archive, and a history that reaches the gap fails as retryable.

**Cause.** Nothing in the archive says that the operator accepted the loss.

**Attempts.** None was run. A gap that ends in a partial pack is no such statement: release 0.3.0 left the same
after a writer's restore, while other nodes still had the blocks, and only the alert gets those saved. A fix needs a
command and a marker with which the operator declares blocks lost.

**Test.** `branches::known_issue_the_gap_of_a_recovery_is_no_lasting_failure`.
