# A loss that outlasted the view's timeout was cancelled

**Found by** a model that counted the draws of lost views.

**Symptom.** On a tenth of a core, within the default draw limit, 26 wins and no loss stood. A contract without a limit could do the same on minimum hardware, with 400 million fuel.

**Cause.** A leader planned a draw by fixed rates, which hold only on minimum hardware, and nothing tied the largest reservation to the 20 s timeout.

**Fix.**

1. Each producer measures its slowest operations beforehand: dependent loads in 2 MiB by real time, divided by its cgroup's quota, and its recent page reads. It reports the reservation that fits in 8.2 s, and a leader
   holds back any larger one than it and a quorum can finish. This applies on every protocol version.
2. Protocol version 6 caps every reservation at 256 million fuel, which is 8.2 s at 32 ns on the leader and again on the voters. Above the default limit, the free pages take only the time that the reservation leaves.

Four throttled producers then measured 0.6 to 2.6 µs a load, and the flips expired without a draw. So did those with 400 reads of 50 ms.

**Not chosen.**

- Learning the speed from the first stall cancels that loss.
- The page prices of the default limit for every contract would make existing reservations too small, which cancels outcomes too.
- A cap of 321 million would keep the longest `arcade` battle, but its run and replay take 20.5 s.

**What remained,** until [the timeout followed the measured speed](unmeasured-slowdown-cancels-loss.md). A machine that slows down after its last probe, or a slow disk without nine blocking reads in the last minute, is found out by the draw itself. Near the boundary the probes are noisy: at 0.12 of a core a tester saw 260 to 1,800 ns, so waiting flips drew at the dips,
finality paused for 33 s, and 10 wins and 2 losses stood in one run. No view of it reached the timeout, and that bias was not confirmed. The cgroup's quota was tested only by parsing its file.

**Cost.** A thread with 2 MiB and at most 2% of a core on each producer, two small messages a second from a slow one, and battles of over 15,981 rounds. On a slow or overloaded machine, large reservations wait and can expire.
A tester's four loaded one-core producers on a shared host measured 28 to 54 ns a load, and held battles of 15,000 rounds back for up to 14 s, of which 4 of 40 expired. Those take 11 ms, but a leader knows only
their reservation. The pause after a slow probe was then cut to a quarter, which was not measured again.

**Tests.** `draws::producers_that_are_too_slow_for_a_reservation_do_not_draw` and the last two tests of `contract_draw_limit` failed with the fixes disabled. `speed_probe::tests` covers the measurement.
