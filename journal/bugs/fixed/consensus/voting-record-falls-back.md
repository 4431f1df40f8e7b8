# One damaged copy of the voting record brought back the previous record

**Found by:** the developer of these fixes, while following a tester's lead about superseded epochs.

**How it showed:** A record of epoch 1 with one flipped bit read as that of epoch 0, and the producer voted there. The
views that `chain resume` skips could be dropped in the same way.

**Cause:** The metadata store alternates between two files, and takes a bad checksum in the newer one for an interrupted
write.

**Fix:** Every record is written to both files before it takes effect.

**Cost:** One more sync at each start and each new epoch.

**Test:** `damaged_files::one_corrupt_copy_of_the_record_does_not_revive_a_past_epoch`.
