# Under a CPU limit, a long call without a draw cancels the loss before it

Status: open.

**Found by** a tester of draws. A player sent a short coin flip, and a call that computes for 200 million fuel if the flip has
lost. On four producers with 0.1 cores, it won 60 of 80 and 39 of 60 flips, and 40 of 60 on release 0.3.0. At 0.25 cores no
view was lost.

**Cause,** from reading. Only a run that has drawn itself [requests an extension](bug-cpu-limit-cancels-loss.md).

**No fix was attempted.** The likely fix is to request one for every heavy run once the block has a draw. `SlowDraws` must then
ration those runs too, or they [delay light calls](bug-long-draws-delay-light-calls.md), and
[more failovers](bug-request-prolongs-failover.md) would take 1 s.

**Test.** `known_issue_long_call_after_a_draw_of_its_block_reports_a_delay` is expected to fail. It shows the missing request, not the lost view.
