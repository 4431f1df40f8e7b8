# Two uses of the clock were wrong while block time was ahead of it

**Found by** a tester of clocks, by reading. Block time stays ahead after [an undone step](../consensus/undone-clock-step-halts-chain.md).

**Symptoms.** `finality_latency_seconds` recorded 0 for every block, so its alert could not fire. A restarted producer counted
calls from before its start as compiled by every voter, which can [cost a view](../draws/leader-only-caches.md). The first was
reproduced on real nodes. The second needs over 1,024 contracts or 16 MiB of modules to show there, and was not.

**Cause.** Both compared a block's time with the local wall clock.

**Fix.** A producer measures the latency by its corrected clock. A node records no sample for a block that is over 100 ms ahead
of its clock. Until a node is ready or builds a block, calls in blocks that are ahead of its clock share no code.

**Cost.** A follower has no latency samples while block time is ahead. A node that catches up across the time of its own clock
still counts the blocks between its start and that clock's current time.

**Tests.** `finality_latency_is_measured_or_omitted_while_block_time_is_ahead_of_the_clocks` and
`blocks_ahead_of_the_clock_share_code_only_after_the_catch_up`.
