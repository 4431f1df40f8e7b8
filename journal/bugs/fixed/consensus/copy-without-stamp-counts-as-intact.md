# A copied data directory counted as intact if its stamp was missing or unreadable

**Found by:** a tester of the operator's tools.

**How it showed:** Copies taken right after `chain resume` or `chain create`, and restored later on all producers,
replaced final blocks.

**Cause:** Both commands deleted `stamp`, and any failure to read it meant "no copy".

**Fix:** The commands write and sync a stamp, after the record. A read error stops the node. A complete stamp that does
not match is a copy, and so is a missing one if this release has run on the directory. A stamp that a power loss has cut
short still proves nothing, or a power loss could halt the chain.

**Cost:** None.

**Test:** `lost_disks::copy_taken_after_chain_resume_or_without_its_stamp_counts_as_lost`, and the unit test of
`copy_detection`.
