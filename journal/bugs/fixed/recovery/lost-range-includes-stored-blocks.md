# The error for a lost block named stored blocks as lost

**Found by** a tester of the record of lost blocks.

**Symptom.** Its details had up to 127 stored blocks in their range, and no `first_height`. `/v1/blocks` without a
start failed while its page reached into the gap.

**Cause.** A regression: the route replaced the details with the gap in whole packs, and started the latest page
without regard to the gap.

**Fix.** The error keeps `first_height`, and the latest page starts after lost blocks.

**Cost.** A latest page that reaches the archive reads its headers twice.

**Test.** `archive_restore::a_recovery_from_a_snapshot_records_its_gap_and_archives_a_snapshot`.
