# Leaving only execution to the executing thread

## Problem

A leader executed for about 300 ms of its 500, and the same thread decoded, verified, selected from the mempool, signed and sent.

## Changes

The signature stage now prepares local and forwarded transactions, a task signs and sends the chunks, and a backlog wakes the ledger instead of a poll
every 2 ms. Voters verify a stream on half of their threads. All forwarding pauses for 32 ms until the seal is near.

The scheduler and the encoding of entries stay on the executing thread. Each is about 1% of a producer's profile, and a batch chosen elsewhere would use a stale deadline.

## Results

7 producers and 4 followers on two dedicated cores each, one `arcade` transaction per request, three alternating runs. The builds also differ in everything
else that changed since release 0.2.0, and the changes above were not measured one by one.

| | 0.2.0 | `59d99e2` |
|---|---|---|
| 4,000 a second for 8 s: the median producer's µs per transaction | 74, 76, 72 | 62, 65, 65 |
| The same: a producer without followers | 51 to 55 | 50 to 54 |
| The same: p99 ms | 523, 524, 524 | 527, 527, 529 |
| 34,000 a second for 12 s: the median producer's µs | 43, 42, 42 | 44, 44, 46 |
| The same: p99 ms | 1,274, 728, 890 | 1,037, 954, 1,223 |
| The same: execution per turn, ms | Not exported | 380 to 405, if 24 turns had the load |

**Capacity did not rise.** The longer forwarding pause saves a parent 10 µs at the ordinary peak, and nothing else shows.

## The limit

The executing thread needs 20 µs per transaction on every node, voters included, and half of that is compiled contract code. At 50,000 a second that is the whole
slot. A producer needs 44 µs in all and a follower 55, which fill two cores at 45,000 and 36,000 a second. Offered 40,000 or 50,000, an intermediate build finalized about 35,000.
The rest of the profile is flat: signatures 9%, zeroing new pages 7%, scheduling 6%, the allocator 5%, SHA-256 4%.

Lowering the priority of all other threads halved the executing thread's wait for a core and gained nothing: 34,500 against 35,500 final a second, in one pair of runs.
