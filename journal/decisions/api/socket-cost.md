# What a socket's action costs a gateway

## Problem

A gateway may spend 35 µs on each action of its own players, and 16 KiB on each socket. The first gateway took 120 µs at 3,000 actions
a second. **The CPU target was missed at every rate that was measured.**

All runs are on a shared virtual machine that was compiling: one producer, one follower, and a gateway on two cores with 10,000
authenticated sockets, each with a feed and its own balance row. Figures are thread CPU time over 6 to 8 s. The machine's speed varied between
rows, so compare only within one.

## Where the time goes

The profile is flat, and its largest symbol, the allocator, has 3%. The kernel takes about 40%, of which 14 points are loopback's receiving side.
One read and one write for each action are the floor, and nothing else makes a system call per action. The rest looks like cache misses:
a socket's memory is touched when its transaction arrives, and again 300 ms later.

| Actions a second | 1,430 (14,000 sockets) | 6,000 | 12,000 |
|---|---|---|---|
| µs per action, after the changes | 110 | 50 | 38 |
| Cores | 0.16 | 0.30 | 0.45 |

That is about 0.12 core for waking the threads every 4 ms, and 27 µs for each further action. A longer pause would trade latency for CPU that
is idle at those rates, and was not tried.

## Changes

| Change | Before, µs | After, µs | Runs |
|---|---|---|---|
| Own framing instead of the library's stream (571106f5), at 3,000 a second | 120 | 109 | One pair |
| One admission for all sockets of a pass, and no shared state of the key's check on the message path (ae5e6048), at 6,000 | 57.9, 57.1 | 54.9, 50.7 | Two alternating pairs |
| The gateway sets no timer after a batch | | | Not measured by itself |

**Framing.** The library keeps two buffers and two wakers for each socket, and needed a second parser to account for its allocations. The
decoder still parses headers with the library, and a seeded test compares both on valid and damaged input. It saved 1.7 KiB a socket, and grew
the code from 402 lines to 586, tests included. My first version leased a whole incoming message instead of the part beyond the connection's own
memory. Sixteen announced messages then filled the limit exactly, which hung a test in about one run of six.

**Batches.** The gateway batched only submissions with equal minimum heights, and nearly every socket has its own. A batch now takes the highest
of those that the node has reached, and only a socket that requires more goes alone. I expected the link's thread to gain most. It gained 0.3 µs.

## Memory

Dividing the process by its sockets gave 9 to 23 KiB, and I first blamed authentication. The slope is what a socket costs: from 4,000 to
18,000 sockets it is 5.6 KiB, and a row of its own adds 1.6. The rest was 65 MB that does not depend on the count. In a later build that
part was about 180 MB, of which [half is huge pages](gateway-overload.md#memory). Recent blocks add memory with the rate of actions.

## A burst of reconnections

7,000 players of a killed gateway move to one that has 7,000 of its own, at 1,500 actions a second. The slowest action, against 0.53 s before:

| Build | Moved players | Its own players |
|---|---|---|
| At ae5e6048 | 1.25, 1.46, 1.52 s | 0.77, 0.97, 1.04 s |
| Later, with batched reads and other changes of the gateway (two runs, not alternated) | 1.75, 1.89 s | 1.32, 1.42 s |
| That build, accepting 4 connections in each pass over the ready tasks (0841c9e0) | 2.51, 2.66, 2.26 s | 1.06, 1.06, 0.95 s |

Handshakes lengthen each pass, and so delay receipts, which leave 32 to a pass. I removed the pacing after comparing only the first and the last
row, and concluded wrongly that it helps nobody. The middle row shows a trade-off: it saves the connected players 0.35 s and costs the moved
ones 0.7 s, so it stays out. Why the middle row is slower than the first is not known.
**A burst of this size still costs the others up to 0.9 s.** A reconnection takes about six writes.

With 18,000 sockets the generator itself was the bottleneck: 65% of its time was in `connect`, presumably searching for a free ephemeral port.

With 300 TypeScript clients over TLS (`npm run measure-failover -- --gateways --players 300 --processes 3`, one run each), the p99 of an action went
from 0.53 s to 1.11 s when their gateway was killed, and to 1.83 s when it was frozen. No payment was lost or repeated.
