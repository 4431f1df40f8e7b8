# A foreign file made a producer delete its journal while its disk counted as intact

**Found by:** a tester of recovery.

**How it showed:** Three of four producers had `.nobackup` in `consensus/journal-1`. After a crash of all four they
restarted first, nullified a view that they had voted to finalize, and replaced a final block.

**Cause:** The runtime reports any foreign name as a corrupt partition. The gate deleted a corrupt journal and kept the
voting record, so the producer answered polls as a witness that had never voted.

**Fix:** The production context lists only the journal's own files. A journal that is really damaged clears the voting
record first, durably, so the disk is lost until it has caught up. Stopping at a foreign file was rejected, because one
backup tool on every machine would halt the chain.

**Cost:** If fewer than `f + 1` journals are undamaged, the chain halts until `chain resume`. The simulation that
required it to continue unaided after all four were corrupted asserted the bug; it has the operator resume the chain
instead.

**Test:** `damaged_files::foreign_files_and_a_torn_write_leave_the_journal_intact` and
`journal_with_a_corrupt_header_makes_the_disk_lost`; the audit's `kill_all_with_foreign_files` and `corrupt_journals`.
