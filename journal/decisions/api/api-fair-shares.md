# Sharing the API between clients that have one address

## The problem

Three probes needed no key (faults D5 to D7). 500 unread responses took a follower from 974 to 4,539 MiB. 64 incomplete bodies
held the one request buffer, and 3,408 of 4,000 submissions were refused. 92 simulations a second delayed everyone's by 5.5 s, and one
client could take all 1,024 streams.

The usual answer, a quota for each address, does not fit an arcade: thousands of players share a router or a proxy, so a quota that is
large enough for them is no limit for the one greedy player among them. In the probes, too, attacker and victim have the same address.

## Memory, connections and streams: evict, never refuse

| Option | Why not |
|---|---|
| Refuse when full | Whoever came first keeps everything. This was b1a3053 |
| A quota for each address | See above |
| A minimum transfer rate | A client just above it holds as much, and a real player on a weak link is below it |
| Evict the largest holder | A player who downloads a large block quickly loses to attackers who stall on smaller ones |
| **Evict by amount times time held, within the largest address** | Kept |

Only the last was built. Each request, body and response holds a lease on its connection; a response's lease is the owner of its `Bytes`, so it ends exactly
when hyper has written it. A task closes connections when a total is over its limit. Hyper cannot abort one HTTP/2 stream from outside,
so the unit of eviction is the connection.

**A wrong guess.** Eviction is asynchronous, and I assumed that only the read threads and request bodies could outrun it. The probe
`stalled_stream` with 2,000 clients on a block with 1 MB receipts killed a node under `ulimit -d 2097152` (027b4de): all streams encoded a chunk before
the eviction task ran. Every source of large buffers now pauses while the total is an eighth over the limit, and the test checks the peak, not only the
final value.

One follower under that 2 GiB cap, on a development machine, with `bench` at 500 a second beside each probe. The probes ran one after another on
one process, so the peak accumulates what the allocator kept.

| Probe | Peak RSS | `bench`: final of 4,000 |
|---|---|---|
| 2,000 stalled streams on a block of 2.3 MB | 381 MiB | 4,000 |
| 3,000 unfiltered streams, 4.5 GB read | 387 MiB | 4,000 |
| 17,000 connections with half a request line | 446 MiB | 4,000 |
| 2,000 unread responses of 2.3 MB | 668 MiB | 4,000 |
| 500 incomplete bodies of 4 MiB | 721 MiB | 4,000 |

The leases peaked at 296 MiB, for a limit of 256. An earlier run with 200 looping heavy simulations finalized all 4,000 too; the heavy ones
queued for seconds while every light one but the last was answered.

## Threads: a hierarchical fair queue

Round robin by count would let one 10 ms simulation alternate with one of 50 µs, which caps all other players at 100 a second. The queue
therefore shares measured time, at three levels: address, kind of work (route, or contract and action), and requester (connection, or sender).
Two details matter, and each has a test. A flow keeps its debt after its queue is empty, or a client with one request at a time would never pay.
The clock advances with the service given, or a flood of new connections, which start without debt, would starve an old one.

## What remains

- Within one address, a flood that varies the action for each request gets one share per action. Without a signature there is nothing better to tell players apart by.
- A client that opens connections or streams faster than others use theirs makes them reconnect. They lose no event, because streams resume.
- A job is not preempted, so a light simulation can wait for one heavy one.

## Later: bursts and rotated names

The first two points above were faults. A burst of 1,000 connections closed the streams of earlier players, because the oldest went first.
Evicting the newest instead would let whoever came first lock an address out. Now idle connections go first and then the newest, except for the
very newest thirty-second of the limit. A client that was there first can still keep the rest of its own address's share.

Simulations under rotating sender names delayed a player at the same address by 2.6 to 3.5 s. Sender, action and connection are all free to
change. A signature is not, but released clients send none, and public transactions could be replayed. What remains is the cost: a run gets
0.5 ms, then 4 ms, 32 ms and no limit, the four limits share the time, and the last two have their own thread. A flood can still delay
simulations of its own cost class, by the number of its requests times that class's limit.
