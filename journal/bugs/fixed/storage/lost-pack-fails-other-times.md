# One missing pack failed exports and totals of other times

**Found by** a tester of the operator's tools.

**Symptom.** A range that ended 1,800 blocks before the gap failed with "no node provides block 2231".

**Cause.** Each of the three searches from a time to a height failed if a probe met the gap.

**Fix.** The node remembers the gaps that linking or a read has met, and names them in its error. A search then
compares the blocks on both sides, and fails only if its time lies between them. The API's own search uses that of
the storage.

**Cost.** The first search reads each missing pack of a gap once.

**Test.** `a_lost_pack_fails_no_time_range_outside_it` and `a_lost_or_damaged_pack_hides_no_other`.
