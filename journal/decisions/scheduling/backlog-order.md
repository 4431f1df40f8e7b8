# The order in which a backlog drains

> The order in which a backlog drains. Its priority by age is **superseded** by [fair-scheduling](fair-scheduling.md).

## Problem

After a partition left 50,000 transactions pending, the last was final 30, 29 and 37 s after it healed. The default
budget takes 6,250 a second, so 8 s of blocks could hold them. But with 4,000 a second continuing, the whole pool
needs over 20 s, and round-robin selection served the busiest senders' old transactions last of all.

Runs use 21 two-core producers and `bench --rate 4000`. Ten are cut from the other eleven for 12.5 s, and the client
reaches all. Times are seconds after the healing, from the report's `series`, and are up to 1 s too high. "Last final"
covers everything due before the healing. "Normal" is when p99 is back under 1 s. Nothing was lost or refused.

## Each change by itself

With `devnet partition`, after which finality resumes at once. Each row adds to the one above.

| Change | Last final | Normal |
|---|---|---|
| None (`a90b6c4`) | 21.6, 21.3 | 20.3, 20.4 |
| A leader takes 16 from each peer in turn, not 256 (`de67246`) | 21.5, 25.5, 21.6 | 20.3, 23.4, 20.3 |
| Every fourth selection takes the oldest entry (`ab66caf`) | 23.4, 18.7, 11.6 | 30.3, 28.3, 34.3 |
| The same, with the TCP stall below avoided by a larger receive buffer at the client | 11.5, 11.5, 11.5 | 20.4, 20.3, 20.4 |

The first change does not move the target. In two of three runs it cut the slowest transaction from 31 to 24 s,
because a block had been full after 12 peers, always the first by name. Together the changes have a cost: the
median is back under 1 s after 15 to 16 s instead of 12.

## A 25 s stall in TCP

The third row looked like starvation, but the pools were empty while the client still waited. `ss -ti` on the node
showed `snd_wnd:50176 mss:59904 notsent:665905`. With an MTU of 60,000, a burst of responses had left the client's window
below one segment, and the socket was waiting for its probe timer. Each arriving request apparently restarts that timer:
the stall ended when `bench` moved to a second connection, after 512 open requests. Loopback has a similar MTU.
The API now limits its segments to 16 KiB (`1f8e07d`). The mesh and relay sockets have no such limit.

## A quarter of the selections is not a quarter of the block

We assumed that a flood could take only a quarter. In a test, one sender of 200-round battles took 93% of each block's
fuel, and the others got 672 of their 2,000 transactions in. Cost is unknown before execution, and `max_cpu_us` is no guide.
Since `86409f3`, the priority covers only what was pending after four or more missed slots, lasts twice as long as that
gap, and is lost by a sender with over a third of a block's fuel. Several heavy senders can still use that period.
Plain oldest-first was not built, since it has the same fault without any bound.

## Result

With packets dropped between the machines. The first two rows alternated.

| Version | Partition, s | Last final | Normal |
|---|---|---|---|
| `a90b6c4` | 13.5, 13.5, 12.6 | 32.5, 35.0, 24.5 | 31.1, 33.3, 22.8 |
| Unlimited priority, 16 KiB segments | 12.6, 12.8, 12.6 | 15.0, 12.7, 12.8 | 21.7, 22.6, 22.0 |
| Limited priority (chosen) | 13.8, 12.6, 12.6 | 15.2, 16.4, 14.2 | 23.5, 26.8, 25.4 |
| The same, in mistimed runs | 14.0; 18.8 | 15.8; 23.7 | After the load ended |

In another run a second generator was left running by mistake. At 8,000 a second, which exceeds the block budget, the
last took 58 s.
