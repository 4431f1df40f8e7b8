# The baseline

The tag `baseline` is commit `dc700df109caa3e497f9b156e7cc17196e98bf2c`: the first version on which
21 producers finalized `arcade` transactions, before any tuning. It already streams blocks.

## First figures

21 producers on separate 2-core virtual machines, 60,000 accounts:

| Offered per second | p50 / p99 ms | Final per second | CPU per producer |
|---|---|---|---|
| 4,000 for 20 s | 321 / 568 | 4,000 | 34–41% of a core |
| 12,000 for 15 s | 418 / 771 | 11,600 | 72–86% |
| 20,000 for 12 s | 3,970 / 9,705 | 15,500 | |

21 producers and 2 followers on one 32-core machine, at 4,000 a second for 120 s, with five producers at
half a core and one follower started empty after 60 s. Runs alternated with `f599129`. Every run executed
all 480,000 transactions, and `verify` matched all 23 nodes.

| Version | p50 ms | p99 ms | Missed slots |
|---|---|---|---|
| `baseline` | 343, 439, 387 | 880, 2,275, 1,511 | 1, 16, 5 |
| `f599129` | 304, 308, 370 | 580, 603, 1,852 | 0, 0, 12 |

The slow runs of both versions are those in which the machine waited longest for its host's processors.

## Comparing with it

A battle round took 0.6 µs in the baseline and takes 0.9 µs now, so its workload is about 3.5 µs per
transaction lighter. The fuel schedule and the formats have changed since, so each version needs its own
devnet directory.
