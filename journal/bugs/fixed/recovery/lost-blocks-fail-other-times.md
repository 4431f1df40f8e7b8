# Exports by time failed on both sides of lost blocks

**Found by** a tester of the operator's tools.

**Symptom.** After a recovery from a snapshot had recorded `lost/1024-1500`, an export of blocks 890 to 899 by time
failed with "no node provides block 1199", and so did one of the blocks after the gap. A history that ended one slot
after the last block before the gap failed too.

**Cause.** The search from a time to a height [steps around a gap](../storage/lost-pack-fails-other-times.md) that the error
names, and the error for lost blocks named only their end. Both searches also missed that the first block of a gap has
a later slot than its parent.

**Fix.** That error has `from_height` and `to_height` too. A range may end with the last block before a gap.

**Cost.** Two more fields in that error, and a second search for a history whose end meets a gap. Its time was not
measured.

**Test.** `archive_restore::lost_blocks_fail_no_range_beside_them_and_no_verification_from_the_snapshot`.
