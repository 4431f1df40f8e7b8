# A paused follower with many sockets recovers within seconds

**Question.** [An audit](../reviews/audit-and-upgrades-of-0.5.0.md) paused a follower with 15,000 sockets for 3 s. Its median stayed above 2 s for a minute, and 221,590 calls got no result. No control ran.

**Answer.** It did not repeat. That follower's median had reached 10 s before the pause, so its one core was overloaded anyway.

Four producers and a follower on one core, 14,500 sockets, a pause of 3 s, one run each on a shared machine:

| Version | Calls a second | Median under 1.1 s again, after the pause's end | Slowest final call | Refused; lost |
|---|---|---|---|---|
| 0.5.0 | 12,000 | Within about 2 s | 5.8 s | 0; 0 |
| 08059495 | 12,000 | Within about 2 s | Over 5.2 s | 1,484; 0 |
| 08059495 | 8,000 | Within about 2 s | 5.5 s | 0; 0 |

**Why not 15,000.** An open-file limit of 20,000 allows 14,910 sockets. With 15,000, and no pause, the excess ones kept reconnecting, and 23 and 27 of 32,000 calls got no result in two runs.
The node logs that limit at its start, but `bench` counts such calls only as lost.
