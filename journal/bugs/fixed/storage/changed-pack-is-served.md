# An archived pack with recomputed checksums was served with another root and draw

**Found by** a tester of histories and exports. It takes write access to the archive.

**Cause.** Linking compared only a pack's last id and first parent id.

**Fix.** Opening an archived pack checks the parent ids of all headers, and the slots and seeds from which
entries are restored. Reading a block or a transaction checks the whole block against its header. A writer
replaces such a pack. The [indexes](changed-archive-index.md) are not covered.

**Cost.** One archived transaction costs a read of its whole block and of the pack's keys. A search with three
matches in blocks of 8,000 entries reads 4.5 MB, and 15.6 MB with 32,000. Pages count that work, so they can be
shorter.

**Test.** `a_changed_pack_with_valid_checksums_is_not_served_and_is_repaired`. The test that bounded a search's
reads became `a_search_by_topic_reads_little_of_the_blocks_without_a_match` and
`a_search_by_topic_reads_each_block_with_a_match_once`. Its bound for blocks with a match cannot hold, because a
header has one hash of all entries and no tree.
