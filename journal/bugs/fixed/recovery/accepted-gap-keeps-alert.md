# The gap of a recovery counted as a failure of the archive forever

**Found by** a tester of the operator's tools.

**Symptom.** After a recovery from a snapshot that is newer than the archive, `archive_errors` kept rising on every
node that read the archive, and a history that reached the gap failed as retryable. Until the next hourly snapshot,
an emptied sole writer could not catch up.

**Cause.** Nothing in the archive said that the operator had accepted the loss.

**Fix.** `chain resume` on a writer records the heights between the archive's end and its own first block in
`lost/`. A gap that such a record explains raises no alert, gives `history_unavailable`, and ends a history with its
`first_height`. The writer archives a snapshot at once. The record hides no block that is archived later.

The shape of a gap is no such statement: release 0.3.0 left the same after a writer's restore, while other nodes
still had the blocks. So the command records no gap that archived blocks follow, and the operator can add that record.
Giving the emptied writer a peer's snapshot was rejected, because that leaves a second gap.

**Cost.** One more listing for each refresh of the archive's start, and one more header read in searches of an
archive with such a record. Nodes of release 0.3.0 ignore it.

**Test.** `branches::the_gap_of_a_recovery_is_no_lasting_failure`,
`a_gap_that_no_recovery_has_caused_stays_a_failure` and
`archive_restore::a_recovery_from_a_snapshot_records_its_gap_and_archives_a_snapshot`.
