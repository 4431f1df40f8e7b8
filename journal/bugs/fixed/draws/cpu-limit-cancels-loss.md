# On producers with a CPU limit, a long losing path costs its view, so the player draws again

**Found by** a tester of the guards. With four producers at 0.25 cores, a coin flip whose losing path used a reservation of
200 million fuel won 119 of 120 flips, and 79 of 80 on release 0.3.0. At 0.5 cores, or with 90 million fuel, no bias showed.

**Cause.** A run's limits omit the time for which its thread is stopped, but a view's timeouts do not. The leader
requested an extension only for the disk, or once the run had passed its limit.

**First fix.** Every run that has drawn and used over 16 ms reports a delay. Three runs of 100 flips on a busy machine
then won 65, 61 and 66. Logs showed why: the request came 25 ms after that report, and the limit stops the whole process,
so the voters had already taken the leader for silent. They also dropped a draft's request, which precedes its view.

**Second fix.** The request is sent at once, and voters keep it for a view that they enter within 1 s. A run with a
reservation of 100 million fuel reports from the first check after its draw. A faster machine needed 0.06 cores to show
the bug, and gave these counts in two runs of 50 flips each. They include draws in views that were lost for other reasons.

| Request | Repeated draws | Wins |
|---|---|---|
| 25 ms after the run has used 16 ms | 11, 18 | 35, 29 |
| Once it has used 16 ms | 5, 7 | 37, 28 |
| Once it has used 4 ms | 3, 1 | 26, 29 |
| From the draw on (chosen) | 1, 2 | 28, 25 |

A node that has not detected a limit now [waits for 4 ms](request-prolongs-failover.md).

**What remained.** A run with a smaller reservation has no extension in its first 16 ms. A stop can also come before the
request has left, or last for over 1 s. Extending every view with a draw would make nearly every failover take 1 s.
On a busy machine at 0.1 cores, a losing path of 80 ms stalled finality for over 4 s, the longest extension. It won 42 of 44 flips
with that threshold of 4 ms. Without it, it won 9 of 20, 15 of 17, and at 0.06 cores 59 of 59.

**Cost.** Such a run makes its block late instead. A leader that crashes after one is skipped up to a second later.

**Fix.** See [no time stop after a draw](../../../decisions/scheduling/no-time-stop-after-a-draw.md). A leader that is alive keeps its view, whatever its runs take, so it requests nothing and detects no limit.

**Tests.** `slow_code_does_not_cancel_a_draw` and the simulation's `cpu_limit_cancels_no_draw`.
