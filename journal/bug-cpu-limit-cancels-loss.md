# On producers with a CPU limit, a long losing path costs its view, so the player draws again

Status: open.

**Found by** a tester of the guards. With four producers at 0.25 cores, a coin flip whose losing path used a reservation of
200 million fuel won 119 of 120 flips, and 79 of 80 on release 0.3.0. At 0.5 cores, or with 90 million fuel, no bias showed.

**Cause.** A run's limits omit the time for which its thread is stopped, but a view's timeouts do not. The leader
requested an extension only for the disk, or once the run had passed its limit.

**Partial fix.** Every run that has drawn and used over 16 ms reports a delay. Three runs of 100 flips on a busy machine
then won 65, 61 and 66, and lost 39, 51 and 44 views. Why those were lost was not examined; the limit also stops the task
that sends the requests.

**Cost.** Such a run makes its block late instead. A leader that crashes after one is skipped up to a second later.

**Test.** `long_run_within_its_limit_reports_a_delay_only_after_a_draw`.
`known_issue_long_run_keeps_its_view_under_a_cpu_limit` is expected to fail.
To do so on any machine it uses 0.05 cores, at which a view is lost with short calls too, so it does not isolate the run.
