# Busy hosts decline before their turn

## Problem

With four of 21 producers stalled on purpose, and whatever the real hosts took, 1.7% of 40,000 calls a second needed over 1 s. A trace of every 37th call [divided them](../../measurements/slow-hosts-in-four-regions.md) about equally between
the load's first seconds, one generator's saturated link, and the turns of slow leaders. A leader on a host that took 44% of its time executed five times slower than its voters, and left 7,000 of 20,000 calls.
The fair order made those the busiest senders' calls of the whole slot, which then took 1.0 to 1.3 s.

## Options

| Option | Result |
|---|---|
| Punish smaller delays after the turn | Not built. With a doubling backoff, six slow hosts still lead about three bad turns each in 150 s, at 0.02 to 0.2% of the run's calls for each. That is no better than before |
| Send what a leader leaves to the next one at once | Not needed. The trace shows that leftovers already reach the very next block. They took longer only in a load's first blocks, whose size was the cause |
| Leave out the newest calls instead of the busiest senders' | Not built. It weakens the fair order, and at best halves the harm of a bad turn |
| Compare replay rates, as the rule for small blocks did | Too coarse. A host with 65% of its time replays 1.5 times slower, and healthy processors differ by 1.35. It also misses pauses under a light load, and a producer that never leads gets no fresh rates |
| Voters skip a producer by its report | Rejected. Near the threshold they would disagree, and a skip could follow the start of a draft |
| Each producer reports its time in replays and pauses, and declines by itself | Chosen |

The measure is absolute, in milliseconds of a slot, so it follows the load: a processor of half the speed leads at 4,000 a second and declines at 40,000. At 40,000 a second, healthy producers had 98 to 141 ms,
those with 65% of their time 285 to 307, and the one with 40% 324. One pause or one heavy block counts as at most a slot, which stays below the threshold of 100 ms.

- **Substitutes.** A producer that declines three turns gets one, and its skip then costs nothing. There are at most `f`, so busy producers can leave a lost region with too few. My first version made them give theirs up to absent producers (3111dc4d).
  Other busy producers then took the free ones first, which added one or two skips to each rotation of a real outage. Two simulated outages of 21 producers had the same p99 with and without the rule, 0.87 and 1.03 s, so I removed it.
- **Followers.** My first version added a fixed 40 ms to a busy parent's route. Followers then moved to a parent that was just below the threshold, and one stayed for 30 s below a host that was 400 ms over it,
  because its earlier moves had doubled its margin. The delay is now half of the excess, and a follower with a slow route probes that parent's neighbours every second time.
- **The price of a skip.** The next leader starts a round of votes later. That is harmless at 40,000 a second. At 80,000 it made the next two blocks 140 and 310 ms late.
- **A wrong guess.** I took a failing simulation for a sign that too few leaders were left. It was [a vote for another block](../../bugs/fixed/consensus/vote-for-another-block-counts-as-timely.md).
