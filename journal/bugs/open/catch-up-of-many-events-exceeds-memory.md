# A follower that catches up on the largest blocks exceeds the documented memory

Status: open. Its peak was not traced, and it has no test, because the case needs 7 GB of blocks.

**Found by** a model that [measured a whole pack of the largest blocks](../../measurements/largest-blocks.md). With 2.5 million events in each, the follower needed 2,045 MiB, against the 1.4 GB documented for 4,000 calls a second.
