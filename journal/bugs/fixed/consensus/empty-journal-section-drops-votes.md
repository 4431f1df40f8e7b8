# A crash at the start of a journal section let the next commit prune votes that were never copied

**Found by:** a tester, by reading.

**How it showed:** Only in a unit test.

**Cause:** A commit copied all live files only if it began the new section itself. After a crash that left that section
empty, it wrote just the changes and pruned the old section.

**Fix:** Any commit to an empty section holds all files.

**Cost:** None.

**Test:** `journal_store::tests::section_that_a_crash_left_empty_starts_with_all_files`.
