# A state page with a valid checksum and the wrong hash left the node ready, and entered backups

**Found by** the developer of the [fix for corrupt pages](corrupt-page-stays-ready.md).

**Symptom.** Requests for that page failed while the node reported `ready`. A snapshot copied the page unchecked, so
an export succeeded that no import would accept.

**Cause.** The page log reported only its own checks, and the tree checks the hash.

**Fix.** The tree reports a wrong hash to the page log, which stops the node. `snapshot export` and the archive's
writer verify each state part.

**Cost.** They hash the state once for each snapshot.

**Test.** `state_store::page_with_a_valid_checksum_and_the_wrong_hash_is_reported`,
`part_with_valid_checksums_and_the_wrong_hash_is_not_archived` and
`archive_restore::a_snapshot_export_repeats_a_failed_part_and_refuses_an_invalid_one`.
