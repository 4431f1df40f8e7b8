# Under a CPU limit, a long call without a draw cancels the loss before it

**Found by** a tester of draws. A player sent a short coin flip, and a call that computes for 200 million fuel if the flip has
lost. On four producers with 0.1 cores, it won 60 of 80 and 39 of 60 flips, and 40 of 60 on release 0.3.0. At 0.25 cores no
view was lost.

**Cause.** Only a run that had drawn itself [requested an extension](cpu-limit-cancels-loss.md).

**Partial fix.** A node counts as limited [for up to a day](stopped-run-prolongs-failover.md) once a run or a replay was stopped for over 32 ms and for longer than it ran.
As leader, it then requests an extension for every heavy run after its block's first draw. Doing so on every leader would make
[more failovers](request-prolongs-failover.md) take 1 s. Stopped runs without a draw have debts of their own, which postpone
only heavy runs after a draw, so that they do not [delay light calls](../scheduling/long-draws-delay-light-calls.md) further.

These are single runs on a busy machine. A cancelled flip is one that was streamed in a view without a notarization.

| Four producers | Before: wins, losses | Cancelled | After: wins, losses | Cancelled |
|---|---|---|---|---|
| 0.16 cores, the tester's script | 64, 16 | Not counted | 46, 34 | Not counted |
| 0.16 cores, 100 s | 43, 18 | 23 | 32, 29 | 2 |
| 0.1 cores, 100 million fuel, 100 s | 29, 17 | 25 | 25, 27 | 3 |

While one account kept six long calls pending at 0.16 cores, other players' short draws had medians of 1.00 and 1.01 s before,
and of 0.92 and 1.03 s after. One shorter run at 0.14 cores gave 0.80 s before and 1.11 s after. Two such nodes ran beside two of
release 0.3.0, whose leaders still have the bug.

**What remained.** The first stopped run of each such period has no extension. Nor has a batch of light runs, of up to 2 ms each,
although 24 of them showed no bias at 0.1 cores (21 wins in 36 flips before, 10 in 30 after). A view still lasts at most 4 s.

**Cost.** On a limited leader, such a block is late instead of lost, and a failure after such a run is noticed up to 1 s later.
A machine that was paused or overloaded during one run counts as limited too.

**Fix.** See [no time stop after a draw](../../../decisions/scheduling/no-time-stop-after-a-draw.md). A view no longer depends on how long any of its runs takes, with or without a draw.

**Test.** The simulation's `later_call_under_a_cpu_limit_cancels_no_draw`.
