# A journal that was truncated, deleted or damaged in a page counted as intact

**Found by:** a tester, by reading.

**How it showed:** A single producer voted again after a bit in its journal was flipped, with all later votes gone.

**Cause:** The log treats a bad checksum anywhere as a torn write and truncates there. Nothing recorded how long the
journal had been.

**Fix:** After each sync, and before the vote is sent, the journal's end is written to a small file beside the voting
record. A journal that ends earlier is damaged. Counting every truncation as damage was rejected: a power loss tears the
last write of every producer, and would halt the chain. The file is not synced, because a second sync would delay each
vote. After a power loss it can therefore be old, and damage to only the votes since then still passes as a torn write.
So does damage that precedes the first vote under this release.

**Cost:** One unsynced write of 20 bytes for each vote, and one more file in `consensus/gate`, which 0.3.0 ignores. My
first version could not remove that file if its own header was corrupt, and the node exited; rerunning a tester's script
showed it.

**Test:** `damaged_files::journal_with_a_corrupt_page_makes_the_disk_lost`, `truncated_journal_makes_the_disk_lost`,
`deleted_journal_makes_the_disk_lost` and `unreadable_journal_end_makes_the_disk_lost`.
