# Feeds that resumed together each read the same stored blocks

**Found by** a tester of the cluster under stress: 10,000 feeds needed up to 40 s for 120 blocks.

**Cause.** Each subscription loaded its own next block, and the subscriptions were spread over more heights than
the cache holds.

**Fix.** All subscriptions that wait for a height share one read.

**Cost.** The read counts for the client that asked first.

**Test.** `feeds_that_resume_together_share_the_reads_of_more_blocks_than_the_cache_holds`, which counted 200
reads of 40 blocks without the fix.
