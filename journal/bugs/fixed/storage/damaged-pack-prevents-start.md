# A missing or recently damaged pack kept a node from starting

**Found by** a review of the manual's caveats.

**Symptom.** The node exited with `corrupt data` and advised removing its data directory, although its archive or a
seed had the blocks.

**Cause.** Opening the history required every pack's file, and the threads that repair packs start after the
recovery, which reads the blocks of the last 600 slots.

**Fix.** A missing pack counts as a damaged one. If the recovery fails on a pack, the node repairs it from the
archive or a seed, and recovers again. It still stops if neither has the blocks.

**Cost.** One more recovery for each such pack. Reads of an older missing pack fail until its repair.

**Test.** `damaged_state::packs_that_a_start_reads_are_repaired_from_the_archive_or_a_seed`.
