# Followers as the way in

## Problem

A follower took a random parent, noticed a frozen one after 1.75 s, and lost the block in progress whenever it moved. Its
transactions waited in a 4 MiB queue and the kernel's buffers, behind which the mempool's fair order meant nothing. After a
burst, followers stayed behind although blocks were half empty.

## Choosing and leaving a parent

| Option | Result |
|---|---|
| A standby connection to a second parent | Not built. A new connection costs four round trips to a near producer, which is small beside the 250 ms of detection |
| A short timeout that closes the connection | Not built. Every pause of the only producer would detach all followers and resend their pools |
| Search during silence, and stop if the parent speaks | Chosen. A false alarm costs a few handshakes |

A producer repeats the last second of its stream to a new child. In simulated time, a follower whose parent is frozen or killed has a
new parent and the next block within 400 ms. Five followers among 21 producers at 2, 80 and 160 ms end on five different near ones.

What failed:

| Symptom | Cause | Change |
|---|---|---|
| 400 followers left some producers with vacancies | A new node had measured only its seeds, so "nearest" meant the seeds | The second round of a search asks a random producer |
| A saturated follower moved below its sibling, and back 2 s later | Its pongs waited behind its own unread stream | A node that is behind makes no move for delay |
| A follower could not leave the only producer | Descendants of the old parent were always excluded | Only for silence |
| With 21 producers, a follower stayed 4.5 s on a parent with 0.15 of a core | The parent still answered pings, and lateness needed three probes of up to a second | A child of a producer probes after one tick without a block, and 320 ms of lateness is decisive. Checked in simulation only |

## The path of a transaction

We first assumed that verifying at each hop wasted CPU time. It does not: every node verifies every transaction once anyway, and
replay skips what the mempool has verified. A hop costs only latency, and exposure to one more slow machine.

Sending straight to each leader was rejected by calculation. It needs 21 connections for each follower and 1,000 for each producer, and
deep followers do not know the open round. A shortcut to the root of the follower's own path needs one connection, and no search
or health check of its own, because the first follower on the path already judges that producer. Shortcuts are tested in simulation
and on a devnet; their gain was not measured.

A window of 512 KiB, acknowledged after admission, replaces the queue. It allows about 15,000 transactions a second over 160 ms.

## Staying behind

We found the cause by reading. A node more than eight blocks behind ignores the stream, so it lacks a block and asks for a range. The
range starts after its last applied block, and so repeats up to eight blocks whose chunks it had just verified. Signatures then cost
twice as much exactly while the node is near that distance. The signature stage now remembers verified streams.

That change alone is not measured. In our burst runs the producer was saturated too, and the script ended the followers before the
load had drained.

## Through followers or directly

One producer and two followers on 2 cores each, `transfer` at 35,000 a second in batches for 18 s. Every run finalized the offered rate.

| Path | p50 / p99 ms, two alternating runs |
|---|---|
| Directly | 371 / 669, 359 / 586 |
| Through followers, before these changes | 478 / 858, 503 / 1,562 |
| Through followers, after | 523 / 1,065, 495 / 1,060 |

The relay is not the limit: at 50,000 a second one of two followers could not even replay the chain. An earlier series finalized only
26,000 through followers, because our own sampling script took a fifth of each follower's processor.

A follower frozen for 97% of the time did not affect its sibling's players at 4,000 a second: p99 was 588 ms, against 604 without it (one run each).
