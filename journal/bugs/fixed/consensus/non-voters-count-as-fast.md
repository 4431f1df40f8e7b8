# Producers that never voted counted towards the quorum for which blocks were sized

The work on [block sizing](../../../decisions/node/block-sizing.md) found it by reading. In a simulated overload with 2 such producers of 7, and 2 honest ones that were five times slower,
30 s gave 16 to 24 blocks, with gaps of up to 6.8 s.

**Cause.** A leader sized its block for the fastest quorum of the active producers, whether or not they voted.

**Fix.** It leaves out those with more than `f` late or missing votes in the last rotation, as long as a quorum remains. Faulty leaders alone cannot cause that many.
The same runs gave 57 or 58 blocks, with gaps of at most 0.6 s.

**Cost.** None known. [Producers that withhold only some votes](../../limits/reports-without-votes-enlarge-blocks.md) still count.

**Test.** `producers_that_do_not_vote_enlarge_no_block`.
