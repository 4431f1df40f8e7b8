# A corrupt voting record was rewritten as a valid one

**Found by:** a tester of storage.

**How it showed:** An emptied producer with one flipped bit in `consensus/gate` started a second chain from genesis, and
answered `final` on it.

**Cause:** The repair wrote a record for the block log's epoch, although an emptied disk also has the record's files.

**Fix:** A corrupt record counts as none, and the disk is lost until it has caught up.

**Cost:** Such a producer needs `f + 1` intact peers, or `chain resume`.

**Test:** `damaged_files::corrupt_record_of_an_emptied_disk_does_not_make_it_intact`; the audit's
`corrupt_voting_records`.
