# Rows or code that only a leader has cached can cost it its view

**Found by** a review of the code.

**Symptom.** A lost view cancels its draws, and a call that follows a draw can be slow only after a loss. If over a
third of the voters need more than about 3.5 s for it, finality stops for 4 s and the view is lost. A tester showed
that with 3,000 rows at 5 ms for each read.

**Cause.** A leader times a run with its own caches. Voters can lack the rows, if the state exceeds memory, or the
native code: while they compile after a start, beyond 1,024 contracts or 16 MiB of modules, or after an eviction. By
reading, pages that a speculative losing path loads can also reveal its draw to an earlier call.

**Attempts.** A leader cannot see its voters' caches. A trial counted 250 µs of the leader's time for each cold key
after the eighth. It passed the first test below, but a valid call of
`waiting_for_the_disk_ends_only_a_run_with_many_cold_keys` then got no receipt. At that rate, a light losing path of
about 260 cached keys would also end as `time_exceeded` on healthy nodes, and disks slower than the estimate would
still lose the view. Marking the pages that blocks have used would still admit such a call at the start of a slot,
where any valid call must be able to finish. Compiling more at a start only moves the limit, since 16 MiB of modules
about fill the code cache. None was adopted.

Voters [extend the view](slow-disk-cancels-loss.md) while they replay, which covers shorter calls, and as leaders
they postpone an action that has kept them waiting for the disk. The leader with the cache does not learn of that, and
only loses five turns. Two of four producers were restarted on a busy machine, with over 16 MiB of modules, and after each
loss a player ran 1.5 billion fuel in a contract that they had not compiled:

| Extension | Wins | Losses | Cancelled |
|---|---|---|---|
| None | 54 | 22 | 24 |
| Up to 12 s, which [stalled the chain](extension-stalls-chain.md) | 177 | 225 | 0 |
| Up to 4 s (chosen) | 172 | 218 | 10 |

**Fix.** See [no time stop after a draw](../../../decisions/scheduling/no-time-stop-after-a-draw.md). A view waits for its voters for up to 20 s. After a draw, the draw limit bounds the keys and the modules that a voter can have to load.
A leader still times other calls with its own caches, so rows that only it has cached make its block late. Sizing the leader's
limits for its voters' caches was rejected again: it would either cut the throughput of actions with many keys, or leave the same gap to a group.

**Test.** The simulation's `slow_reads_of_some_producers_cancel_no_draw`. It replaces two tests that asserted a leader's estimate and
the number of contracts compiled at a start, and not the fate of a draw.
