# The record of a filled gap made later damage look permanent

**Found by** a tester of the record of lost blocks.

**Symptom.** After a gap was filled, a damaged pack at those heights gave `history_unavailable` instead of the
retryable `archive_unavailable`.

**Cause.** A regression: any failed read at a height in `lost/` counted as a lost block, and nodes delete no record.

**Fix.** A record applies only while the archive lacks its last block and the next one is readable.

**Cost.** A few more archive requests for each read of a lost block.

**Test.** `branches::the_record_of_a_filled_gap_explains_no_later_damage`.
