# Tests on a slower machine

The suite passed in 920 s on one machine, and failed in 1,497 s on one that is about 1.6 times slower. Only the end of that
output was kept, so `scripts/test` now ends with an excerpt of each failed step.

| Failure | Cause | Change |
|---|---|---|
| `partition_creates_no_cycle_and_heals` | Not the machine: it failed in 2 of about 45 runs with one seed. Tokio's `watch` wakes its receivers in an unseeded order, which only the simulation had neutralized | The network tests share the simulation's `WakeQueue`. Two runs of them gave the same 99 fingerprints |
| `gateway_proxy_prefers_any_fresh_gateway_and_then_a_follower` | A backend lost its last server while a request on a reused connection waited for a retry. HAProxy then closes the client's connection instead of answering 503. A mock that delayed its 503 by 300 ms showed it at once | The polls for a failover accept both. The configuration is unchanged, because only `option http-server-close` would avoid reuse |
| The step `slow` | Not reproduced | See below |

## The depth after a partition

Both failures had a follower at depth 8, where the test allows 7, in the first slot in which all nodes had the newest block.
Over 15 seeds the depth in that slot was 4 to 7, and 30 slots later 4 or 5. The test's limit and seed are unchanged, so a change
of the schedule can fail it again, but then on every machine.

## The step `slow`

| Test | Evidence | Change |
|---|---|---|
| `catch_up_of_a_day_…` | Its schedule was random. It passed 36 runs, and its short form passed 100 seeds | It is deterministic |
| `one_or_six_degraded_producers_of_21_…` | The 99th percentile was at most 511 ms, against limits of 650 and 750 ms | None |
| `skewed_followers_sync_172_800_blocks` | It passed twice on 4 overloaded cores. The producer's replay took 90 s of its one timeout of 180 s, and ran beside the other two tests | The timeout applies to each checkpoint, and the test runs alone |

## Other sources of variation

- Each simulated run prints a fingerprint of its schedule, so `--success-output immediate` allows comparing two runs of the suite.
  Of 29 tests that were compared, all 63 runs were equal.
- The simulated mempool's capacity followed the host's cores, and is now fixed.
- The TypeScript tests on a fake clock drew their jitter from `Math.random`, which is now seeded there.
- With a load average of 100 to 370 on 32 cores, the 270 process tests and the 607 TypeScript tests passed once, and the 405 tests of
  the crates with real sockets or clocks four times. With Linux's autogroups, a detached devnet has a CPU share of its own, so such load
  slows the tests' clients more than their nodes.
