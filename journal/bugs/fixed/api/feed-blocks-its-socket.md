# A socket sent nothing while one of its feeds waited for a block

**Found by** a tester of the cluster under stress, whose players got no results for up to 70 s after resuming
their feeds, and a tester who checked recorded requests against the promises, whose socket hung on one large
receipt.

**Cause.** The session awaited its subscriptions inline. A large receipt also waited until its block was
applied, although the block was in memory.

**Fix.** Each wait is a task that signals the session when it ends. Only the middle of a message is still
awaited inline, and a dismissal ends that wait. Large receipts are encoded from certified blocks. The task keeps
a loaded block for 100 ms, so a client that stops reading holds none.

**Cost.** One task for each wait.

**Test.** `socket_gets_results_and_its_close_while_its_feed_waits_for_the_disk`,
`large_receipts_reach_a_feed_before_their_block_is_applied`.
