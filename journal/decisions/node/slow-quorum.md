# Progress when the quorum is slow

> Progress when the quorum is slow. Its reliance on the block budget is **superseded** by [block-sizing](block-sizing.md) and then [capacity-estimate](capacity-estimate.md).

## Problem

With 21 producers on two cores (`taskset`) and 100,000 `roll` transactions sent to one of them, most views timed out
and most of the backlog expired. The simulation cannot show this, because computation takes no simulated time.

1. A leader executed up to 1,536 transactions before it streamed any, and one more such batch after the seal was due.
2. Voters kept verifying and replaying a block after its view was nullified, so they were late for the next one too.
3. The tree kept each of those blocks and its state until something became final.

## Changes

The leader streams after 25 ms of execution and stops once the seal is 25 ms overdue. A block of a nullified view is
replayed only if a query, a certificate or a child needs it, and is dropped after 16 views unless it was notarized.

Both versions ran at the same time on different pairs of cores, which other work also used (load average 120 to 180 on
32 cores). The newer build also had some unrelated commits, and the changes were not compared one by one.

| Version | Final before the 60 s expiry | Views with a final block | Longest gap in slots |
|---|---|---|---|
| Before | 28,397; 19,432; 22,528 | 35%; 31%; 33% | 18; 33; 19 |
| After | 55,502; 46,174; 48,921 | 63%; 60%; 57% | 13; 11; 9 |

With all four clocks of a devnet set back a day and 20,000 transactions pending, no block gets a vote. Between 30 and
120 s, a producer's resident memory grew from 1,178 to 3,932 MiB before, and from 1,074 to 1,144 MiB after (one run each).

## What remains

Fast leaders still fill blocks that a slow quorum cannot replay in time. One run each, with 3 of 7 producers throttled
and a burst of 40,000:

| Cores of the slow producers | `--capacity` | Final |
|---|---|---|
| 0.25 | 6,000 | All, in about 9 s |
| 0.1 | 6,000 | 20,619; the rest expired |
| 0.1 | 1,000 | All, in about 30 s |

Shrinking blocks after each abandoned one was not built: six faulty leaders could use that to hold every block at the
minimum. The operator's block budget remains the control.
