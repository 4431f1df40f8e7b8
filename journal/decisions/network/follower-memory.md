# An idle follower's memory

## Problem

The target is 64 MiB with 2,000 accounts. Among 979 followers the median was 59 MiB and the maximum
65 MiB. `smaps` showed that 26 of a follower's 28 MiB of private memory were transparent huge pages,
which mimalloc requests for its arena. Another 27 MiB is the executable, which all processes share.

## Options

Resident MiB, with the private part in brackets:

| Worker threads | Huge pages | No huge pages |
|---|---|---|
| 1, idle | 55 (28) | 40 (12) |
| 16, idle | 65 (36) | 43 (14) |
| 16, idle after 15 s at 50 transactions/s | 86 (57) | 49 (19) |

The right column used `MIMALLOC_ALLOW_THP=0`. The node instead disables huge pages once it has read
its configuration, which gives 45 and 51 MiB for the last two rows.

Catch-up in thousands of transfers per second, alternating runs on an otherwise idle AMD EPYC:

| Cores | Huge pages | No huge pages |
|---|---|---|
| 2 | 81, 66, 70 | 78, 61, 67 |
| 8 | 137, 105, 137 | 131, 117, 124 |

The ranges overlap, but five of the six pairs are 4–9% slower, so the cost is probably real.

## Decision

Followers, which are many and mostly idle, run without huge pages. Producers, whose speed sets the
network's capacity, keep them.
