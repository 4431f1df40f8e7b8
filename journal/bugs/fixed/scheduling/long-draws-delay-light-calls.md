# On producers with a CPU limit, one player's long draws doubled the latency of the others

**Found by** a tester of throttling. Three of four producers had 0.25 cores, and one account kept six draws of 200 million
fuel pending. Other players' empty calls had a median of 0.69 to 0.73 s, against 0.32 s on release 0.3.0.

**Cause.** A regression of [5e5864c](../draws/cpu-limit-cancels-loss.md). Any run that has drawn and used over 16 ms can extend
its view, but `SlowDraws` booked only waits for the disk.

**Fix.** Such a run's real time is added to the debts of its sender and its contract if it was stopped for longer than it
ran. Booking every long run would have limited a sender to 31 ms of draws in each block on healthy producers too. A leader
also checks the debts before each heavy run, not only when it queues a call.

A faster machine showed no delay at 0.2 cores. These are the medians of three runs of 120 calls at 0.14 cores:

| Build | Median latency | Long draws in 28 s |
|---|---|---|
| Before, debug | 0.48 to 0.54 s | 56 to 62 |
| Release 0.3.0 | 0.38 to 0.42 s | 58 to 64 |
| After, debug | 0.29 s | 18 to 23 |

**Cost.** On such producers, one sender gets about a third as many long draws, and a backlog of them can expire uncharged.
A group can still use its contract's share, which is half of the time.

**Test.** `repeated_long_draws_postpone_their_sender_only_under_a_cpu_limit` and
`repeated_long_draws_of_a_replay_postpone_their_sender`. The second replaces the expected failure, whose runs had no stopped time.
