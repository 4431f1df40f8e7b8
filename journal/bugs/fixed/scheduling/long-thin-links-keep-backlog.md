# On links that are both thin and long, the backlog after a halt costs further views

Status: fixed. All but the last paragraph describes release 0.4.0.

A tester of the network found it. With 4 producers at 20 Mbit/s and 160 to 200 ms apart one way, up to 360 calls with a lifetime of 20 s expired after a halt of 4 s.
In the simulation, 7 producers 120 ms apart missed 36 slots for such a halt.

**Cause.** It is [the backlog on thin links](thin-link-backlog-persists.md), whose pacing is off if the round trip to a quorum exceeds 200 ms.

**Release 0.3.0 has it too.** It lost no call in the tester's three runs, which suggested a regression. The table has 21 runs of each release build, side by side on a busy machine,
with 40,000 calls in 40 s. The longest latencies are close to the lifetime, so the expired calls vary widely.

| Delay | Build | Runs with expired calls | Expired calls, mean (range) | Missed slots, mean (range) |
|---|---|---|---|---|
| 160 ms | 0.3.0 | 4 of 5 | 393 (0 to 1,418) | 28 (24 to 33) |
| 160 ms | 0.4.0 | 4 of 5 | 176 (0 to 571) | 32 (27 to 37) |
| 180 ms | 0.3.0 | 3 of 8 | 586 (0 to 2,955) | 33 (26 to 41) |
| 180 ms | 0.4.0 | 6 of 8 | 509 (0 to 1,635) | 34 (28 to 38) |
| 200 ms | 0.3.0 | 8 of 8 | 1,284 (297 to 3,122) | 39 (32 to 44) |
| 200 ms | 0.4.0 | 8 of 8 | 777 (25 to 1,930) | 38 (35 to 42) |

These runs show no regression, though they cannot exclude a small one. In 12 simulated runs, undoing both transport changes (peers stay near, and acknowledgements restart timeouts)
moved the mean of missed slots from 24.6 to 25.3, and the mean p99 from 15.9 to 15.4 s.

**Attempts.** At that distance, pacing [caps links that have enough bandwidth](pacing-caps-distant-links.md). It still did so when it applied only after a lost view and
allowed for the round trip. Pacing that waits for a second lost view came too late even on short links.

**Fix.** [One controller](../../../decisions/node/block-size-controller.md) limits a block by the measured rate at any distance. `backlog_drains_on_links_that_are_both_thin_and_long`
is the test. Chunks are now also compressed, and the tester's devnet runs were not repeated.
