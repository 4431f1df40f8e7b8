# A heavy later call made a throttled leader look silent

**Found by** a model that counted the draws of lost views, as a lead without a control. The model that fixed it confirmed it.

**Symptom.** Four producers had 0.04 of a core, and a call after the flip computed for seconds only after a loss. The table counts the views that ended as `silent` although their leader had started a block.

| Runs of 300 to 400 s | With a losing draw | With a winning draw |
|---|---|---|
| The first tester's eight | 24 | 9 |
| Six more | 25 | 11 |
| Three without the later call's work | 11 | 12 |
| Six with the first version of the fix | 23 | 19 |
| Six with the fix, in which 263 losses and 265 wins stood | 0 | 0 |

**Cause.** A throttle stops a process until it has repaid what it overdrew, so a busy leader paused for longer than the 0.3 s that voters allow. The guarantee had excluded that by an assumption.

**Fix.** A producer that reports being over 16 times slower than the minimum hardware is not silent until its connection is replaced, after 3 s. Its own report is safe here, since a faulty producer could as well keep sending bytes.
The first version applied only once its announcement had arrived. A trace then showed a leader that was stopped between starting its block and sending that, so the announcement gets 3 s too.

Scaling the pause with every slowdown was not chosen: it would double or triple each failover on busy hosts, whose stalls do not depend on the block.

**Cost.** Such a producer that freezes, or whose link dies, costs its view 3 s instead of 0.4 s, once. One that starts its turns late is skipped only after its first such turn.

**Tests.** `draws::long_pauses_of_throttled_producers_cancel_no_draw` cancelled three losses and no win without the fix. `turns::tests` has the rule.
