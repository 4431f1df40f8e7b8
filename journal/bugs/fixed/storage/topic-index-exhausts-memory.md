# Events with list topics put every node into a crash loop

**Found by** a model that put 0.5.0 under stress. A minute of 2,000 calls a second, each with a topic of 1,000 ids, made nodes abort under a cap of 2.5 GiB, and again
11 s after every restart, without traffic.

**Cause.** The packer held about 28 bytes for each tag of 128 blocks, and nothing limited their number: topics cost no fuel, and a list has one for every two bytes. A restart begins the pack again.

**Fix.** An entry has 4 topics in the index, and the entries of a block share 65,536 more. An entry beyond that is indexed under one reserved tag, which every search by topic also reads, so answers stay complete.
The cache of the log's tags is limited to 96 MiB. Of the open archived packs, only the last one that was read keeps a large decoded block.

Sorting on disk was rejected: the index would be four times the size of the events, would overflow its 32-bit offsets, and is read whole by the checks of an archived copy.

**Cost.** A search by topic reads each entry that exceeds the limit. Release 0.5.0 does not know the tag: it scans such a pack in an archive, and misses those entries if the pack is on its own disk. An archived pack that 0.5.0 wrote with more topics is scanned too.

**Test.** `index_of_a_block_is_bounded_and_searches_find_every_topic`, which was seen to fail without the fix. The tester's script no longer shows the bug.
