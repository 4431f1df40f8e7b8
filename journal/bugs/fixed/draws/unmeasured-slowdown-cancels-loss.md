# A slowdown that no probe had measured yet cancelled losses

**Found by** a model that tested [the speed probe](slow-loss-outlasts-the-timeout.md) on real processes.

**Symptom.** In the first seconds after four producers were throttled to 0.12 of a core, all 5 losing draws reached the view's timeout, and 5 wins stood (8 runs).

**Cause.** An estimate decided what was right: the timeout was fixed, and only a hold-back before the draw kept a run within it. The estimate was late, too. A probe of four rounds fitted between two stops of the throttle,
and a slow one showed its result only at its end.

**Fix.** The timeout counts what the quorum could have done. Each tick counts by the speed that a quorum reports at that moment, so a slowdown that is measured after the draw still extends its view, by up to 16 times.
`f` faulty producers cannot extend it. A probe now always has 32 rounds, and shows a lower bound after each one. The reports come from the heartbeat, because the ledger's thread is inside the run.

**Not chosen.**

| Option | Why not |
|---|---|
| Extend the timeout by the leader's own report | A faulty leader would hold a healthy chain for minutes |
| Multiply the timeout by the latest speed | A recovery, or one fast probe, would end a view whose run is almost done |
| A rehearsal just before each large draw | It costs every such draw milliseconds, and misses a slowdown during the run all the same |
| No bound on the extension | Reads of 50 ms would let a faulty leader hold its view for over an hour |

**What remains.** A leader that alone becomes about 40 times slower than the minimum hardware, between its last probe and the end of its run, still loses a view with the default draw limit's slowest code. Voters cannot tell it from a faulty one,
so this is a failure of that producer, which a longer run is exposed to for longer, as to a crash. The same holds for a quorum that becomes over 256 times slower, or 16 times for the largest reservation.

In six runs with the fix, 4 losses and 4 wins stood, and no view reached its timeout. In two more the flip expired without a receipt.

**Cost.** The draw that stands stops finality for as long as it takes: 32 to 50 s in those runs. On a quorum that is slower than the minimum hardware, a faulty leader holds its view for up to 320 s instead of 20 s.
Version 5 allows 400 million fuel, so there it has 31 s on minimum hardware. A probe on a fast machine has eight times as many rounds, still within 2% of a core.

**Test.** `draws::slowdown_just_before_a_draw_cancels_no_loss` failed without the fix. The simulated probe had known each change at once, and now takes 2 s. `draw_capacity::tests` and `speed_probe::tests` have the rules.
