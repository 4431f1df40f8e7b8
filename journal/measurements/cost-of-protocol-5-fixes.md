# Latency and capacity, 4ac163fe (start) against c56d99ae (candidate)

Latency at 4,000 transactions a second did not rise, and both commits executed every transaction at 28,000 and 55,000
a second. On 2-core nodes the candidate used about 2 to 4% more CPU time per transaction, and had the worst p99 (814 ms).

## Hardware
One otherwise idle virtual machine on a shared host: 32 vCPUs (AMD EPYC, family 25, model 1), 128 GiB of memory, ext4,
Linux 6.18, rustc 1.95.0. All nodes and the load generator ran on it, with no added network delay.

## Method
Each commit was built once with `cargo build --release`. The commits then ran alternately, start first, three times
each, and no run was discarded. A run takes the three measurements below in order, each on a new devnet, after a 5 s
warm-up at 4,000 transactions a second, with the current time as the seed.

1. **4,000 a second.** `meterchain devnet up --dir D --producers 21 --followers 2 --worker-threads 2 --detach`, then
   `meterchain bench --devnet D --rate 4000 --duration 30 --targets followers --connections 2000 --seed $(date +%s) --json`.
2. **28,000 a second for 20 s.** 7 producers and 4 followers, each pinned to 2 cores. The generator has the other
   10 cores and submits one transaction per request to the followers.
3. **55,000 a second for 20 s.** 4 producers, each pinned to 7 cores. The generator has the other 4 cores and submits
   batches to the producers.

Measurements 2 and 3 use `--lifetime 20`. Their CPU time is a node's user and system time divided by the executed
transactions: the median of the producers, and the maximum of the followers. Their rates are fixed, so they show that
a commit carries that rate for 20 s, not its maximum. State roots matched in all 18 measurements.

## 4,000 a second, 21 producers
Every run executed 120,000 of 120,000 transactions.

| Run | Commit | p50 (ms) | p99 (ms) | Lost | Missed slots |
| --- | --- | --- | --- | --- | --- |
| 1 | start | 297.7 | 538.1 | 0 | 0 |
| 1 | candidate | 293.5 | 534.5 | 0 | 0 |
| 2 | start | 295.2 | 536.0 | 0 | 0 |
| 2 | candidate | 293.6 | 534.7 | 0 | 0 |
| 3 | start | 295.0 | 535.7 | 0 | 0 |
| 3 | candidate | 295.1 | 536.2 | 0 | 0 |

## 28,000 a second, 7 producers of 2 cores
Every run executed 560,000 of 560,000 transactions.

| Run | Commit | Final per second | p99 (ms) | Producer CPU (µs) | Follower CPU (µs) | Maximum send delay (ms) |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | start | 27,973 | 693.1 | 48.6 | 57.8 | 7 |
| 1 | candidate | 27,975 | 685.7 | 48.6 | 57.6 | 7 |
| 2 | start | 27,994 | 644.4 | 46.6 | 56.1 | 10 |
| 2 | candidate | 27,991 | 646.5 | 47.8 | 57.1 | 7 |
| 3 | start | 27,994 | 630.7 | 46.6 | 56.2 | 7 |
| 3 | candidate | 27,924 | 814.5 | 48.6 | 58.4 | 7 |

## 55,000 a second, 4 producers of 7 cores
Every run executed 1,100,000 of 1,100,000 transactions.

| Run | Commit | Final per second | p99 (ms) | Producer CPU (µs) | Maximum send delay (ms) |
| --- | --- | --- | --- | --- | --- |
| 1 | start | 55,000 | 589.5 | 63.1 | 10 |
| 1 | candidate | 55,000 | 580.7 | 60.9 | 12 |
| 2 | start | 55,000 | 591.7 | 61.1 | 9 |
| 2 | candidate | 55,000 | 574.9 | 57.2 | 11 |
| 3 | start | 55,000 | 585.2 | 58.0 | 6 |
| 3 | candidate | 55,000 | 584.8 | 62.1 | 9 |

## Medians and ranges

| Rate | Figure | Start | Candidate | Candidate's median against the start's range |
| --- | --- | --- | --- | --- |
| 4,000 | p50 (ms) | 295.2 (295.0–297.7) | 293.6 (293.5–295.1) | below |
| 4,000 | p99 (ms) | 536.0 (535.7–538.1) | 534.7 (534.5–536.2) | below |
| 28,000 | Final per second | 27,994 (27,973–27,994) | 27,975 (27,924–27,991) | inside |
| 28,000 | p99 (ms) | 644.4 (630.7–693.1) | 685.7 (646.5–814.5) | inside |
| 28,000 | Producer CPU (µs) | 46.6 (46.6–48.6) | 48.6 (47.8–48.6) | at the upper end |
| 28,000 | Follower CPU (µs) | 56.2 (56.1–57.8) | 57.6 (57.1–58.4) | inside |
| 55,000 | p99 (ms) | 589.5 (585.2–591.7) | 580.7 (574.9–584.8) | below |
| 55,000 | Producer CPU (µs) | 61.1 (58.0–63.1) | 60.9 (57.2–62.1) | inside |

The three medians below the start's range differ from the start's by 1.5% or less. At 28,000 a second, the candidate's
third run lies outside the start's range, on the worse side, in p99, final rate and follower CPU time. During that run
the vCPUs waited longest for the host (table below). That may be the cause, but the wait covers all three measurements,
so it does not establish it. Three runs do not separate a CPU cost of 2 to 4% from noise.

| Commit | vCPU wait for the host in runs 1, 2, 3 (s) |
| --- | --- |
| start | 2.08, 1.95, 1.64 |
| candidate | 1.75, 0.91, 4.60 |

## Release build
One build from an empty target directory per commit, start first.

| Commit | Wall time (s) | User (s) | System (s) | Total CPU time (s) |
| --- | --- | --- | --- | --- |
| start | 188.7 | 2,407.3 | 212.6 | 2,619.9 |
| candidate | 214.1 | 2,414.9 | 207.9 | 2,622.8 |
