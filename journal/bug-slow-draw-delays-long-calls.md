# Between distant producers, a slow draw delays the long calls of other little-used actions

Status: open.

It remains of [the starvation that a tester of the core found](bug-slow-call-starves-long-calls.md), whose file has the bounds.

**Cause.** A leader whose turn starts late can run a long call only by risking a late block, and it stops doing so after one such block.

**Why it is open.** Before it runs, an honest new action cannot be told from another contract of the same group. Trusting each one lets that group make every block late.

**Test.** `known_issue_slow_draw_delays_no_other_draw_at_a_distant_leader`.
