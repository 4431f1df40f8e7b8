# Devnets and the load generator

Every figure and fault test depends on these two tools, so their errors would pass for the node's.
The figures below are single runs of a release build on a 32-core machine that other jobs kept at a load average
near 60. They show that a mechanism works, not how fast the node is. Options marked "reasoned" were not built.

## Ports

Several devnets of up to 1,000 nodes share a machine, and a killed node must get its ports back.

| Option | Result |
|---|---|
| Bind port 0, close it, and pass the number on | Reasoned: the port lies in the ephemeral range, so any outgoing connection can take it, at every restart |
| Pass listening sockets to the node | Reasoned: Commonware binds by address, and a killed node's clients would hang instead of being refused |
| Hold a bound TCP socket that does not listen | Reasoned: with `SO_REUSEADDR` it excludes no other devnet, and without it `TIME_WAIT` blocks a resume |
| **A UDP socket of the same number as a lock, below the ephemeral range** | Exclusive, independent of the TCP port, and released by the kernel when the holder dies |

The locks need a process that lives as long as the devnet. That supervisor inherits the sockets, so there is no gap.

## CPU limits without root

Cgroups need root or delegation, and a sleep inside the node would put test code on its critical path. So the supervisor
reads each process's CPU clock every 2 ms and sends SIGSTOP and SIGCONT around a token bucket. A fixed duty cycle would have
given a node with 16 threads 16 times its share.

A saturated follower limited to 0.1 cores used 0.82 CPU-seconds in 8 s. The supervisor used 3% of a core meanwhile.

## Seeing finality

| Option | Result |
|---|---|
| Submit, and follow `/v1/stream` | Reasoned: cheap, but it times the fastest node, not the one that the player uses |
| `wait=final` over HTTP/1.1 | One connection per open request: 30,000 after a 60 s halt at 500 requests a second. Kept as `--http1` |
| **`wait=final` over HTTP/2** | Offered 1,000,000 transfers in 10 s, at most 30 ms behind schedule, for 31 µs of CPU each, signing included |

A request returns with its slowest transaction. Below capacity that is the same block for nearly all of them. Under a backlog, fair
selection delays the busiest sender, who is in almost every batch, so the reported median is pessimistic there.

A plain request timeout cannot tell a hung node from a halted chain, and resending everything during a halt would multiply
the load. So `bench` probes each node's status and resends only when that node is unhealthy and another is healthy.

## What the end-to-end tests and input variants found

- At an unknown protocol version, three of five nodes exited with "the consensus application stopped" instead of
  "upgrade required". The failing task dropped a channel, and the task at its other end reported first.
- Of 60 saved forms of an account list, one was misread: a closing `Total` row became an account with the sum of all allowances.
  Two ordinary forms were refused because `12,345` is ambiguous, although `1,500,000` in the same file settles it.

## Import progress

A progress file can disagree with the chain after a crash between sending and recording. `account import` asks the chain about every row
instead, which also is the dry run. Importing 60,000 accounts took 35 s, of which the default rate limit accounts for 30.

## Operations under load

Two runs with 21 producers at 4,000 `arcade` transactions a second, all on the one machine. Each ended with a matching `verify`.

| Operation | Lost or refused | Missed slots | p99 |
|---|---|---|---|
| Killing and restarting each producer in turn | 0 of 401,058 | 3 | 897 ms |
| The same, earlier, beside a devnet of 1,000 processes | 0 of 501,237 | 15 | 6,155 ms |
| Four epochs in 22 s: add, remove, raise the budget, replace a key | 0 of 88,000, twice | 0 and 0 | 590 and 625 ms |
