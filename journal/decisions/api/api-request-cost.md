# The cost of one request and of one subscription on a follower

> The cost of one request and one subscription. Its waiting and subscriptions are **superseded** by [player-sockets](player-sockets.md).

## Set-up

One producer and one follower on 2-core VMs, the load on a third, `transfer`, one transaction per HTTP/2 request with `wait=final`, 20 s, a
block budget of 100,000. Each row is **one run**. These VMs send their packets through a userspace tunnel, which the machine's column includes.
b1a3053 has no API threads, so the second column adds the API's and the node's Tokio threads.

| At 15,000 a second | Tokio threads, cores | Machine, cores | p50 / p99 ms |
|---|---|---|---|
| b1a3053 | 0.71 | 1.74 | 799 / 1,598 |
| Own threads, leases, a task for each request (the design of 853f508) | 0.77 | 1.96 | 1,537 / 4,497 |
| + requests run in the connection's task, writes coalesced | 0.65 | 1.72 | 529 / 2,192 |
| + a thread wakes at most every 2 ms (kept; `perf` was recording) | 0.65 | 1.61 | 521 / 1,230 |
| The same with one I/O thread | 0.61 | 1.58 | 546 / 1,810 |

At 2,500 a second the Tokio threads took 0.29, 0.35 and 0.32 cores in the first three variants, and the machine 0.88, 1.14 and 1.05. So the
bounds and the separate threads cost more than the coalescing gives back at that rate. The machine's increase outside the process was not explained.

## The roofline, and the distance from it

The necessary work of a request is base64, one hash, a receipt and two HPACK blocks: an estimated 3 to 4 µs. The API's threads spend 37 µs. The
profile is flat: h2 19%, the allocator 16%, the API's own code 14%, copies and comparisons 11%, Tokio and futures 10%, the kernel 6%, HTTP types 5%,
Serde 3%. Each request's state is written, left for 300 ms and touched again, which suggests cache misses. My guess that system calls
would dominate no longer holds once writes are coalesced. Getting near the roofline probably needs a submission path without per-stream
objects, which was not tried. **Tens of thousands of single requests a second on one such follower was not reached.**

## Overload

Three loops kept overload alive, and each was removed without a measurement of its own. A lagging node answered 503, so clients resent. Every block woke
every waiting request, so a backlog cost time in proportion to its size; a block now wakes only the ids that it decides. A resend of a final
transaction read the disk; the last 32 blocks now answer it from memory.

## Subscriptions

Each block has lazily built postings by sender, contract, action and event, and each receipt is encoded once for all streams. With 20,000 subscriptions
by sender on 40 HTTP/2 connections and `arcade` at 4,000 a second, none was closed, the follower peaked at 247 MiB, and submissions had p50 396 and p99
626 ms. But **events were late: p50 417 ms and p99 8.4 s**, with the machine at 1.88 cores. An event for every block and stream is 40,000 events a second.

Reading the code gave two causes. Streams were woken in hash order, so nearly every event was a write of its own, and a stream that had fallen behind
queued for a turn before each small event. Both are changed, and `skip_empty=true` omits the empty events. Neither has been measured.

Behind nginx's defaults, b1a3053's events arrived in groups of 8 or 9. With `X-Accel-Buffering: no` they arrive one at a time.
