# One player could stop finality for 12 s with rows that only the leader had cached

**Found by** a tester of the [extended views](slow-disk-cancels-loss.md), before their release.

**Symptom.** A call of 3,000 rows, at 5 ms for each read, stopped finality for 12.1 s instead of 1.6 s. It cost
nothing, and could be repeated.

**Cause.** Any replay extended a view for up to 12 s, and only completed runs that had drawn were rationed.

**Fix.** All extensions between two final blocks share 4 s. A voter books a long wait of any run, also if its replay
is cancelled. The tester's player then caused three stalls of 4.1 s in about three minutes.

**Cost.** A run may wait for 1.5 s instead of 4 s after its draw, so 25 reads of 150 ms and 500 of 5 ms
moved from `slow_reads_do_not_cancel_a_draw` to the expected failure. The stall is still longer than in release 0.3.0, and
[still cancels the block's draws](leader-only-caches.md).

**Tests.** `views_between_two_final_blocks_share_one_limit` and `only_a_repeated_long_wait_of_a_replay_suspends_an_action`.
