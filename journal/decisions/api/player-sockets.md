# One WebSocket per player

This supersedes `early-receipts.md`, and the waiting and subscription parts of `api-request-cost.md`.

## Problem

Every earlier figure came from a few shared connections. With a connection per player, an HTTP submission cost a follower about 105 µs,
and each block visited every subscriber. Receipts ahead of the state were tied to the client's IP address, with three wrong answers: one
player's receipt held every read behind the same proxy, it switched off the allowance check for all of them, and a large receipt went
from `final` back to `pending`.

## Protocol

| Choice | Why |
|---|---|
| No acknowledgement | It would be a second write and packet per action, and `pending` promises nothing |
| A heartbeat after 45 s | A player acts every 15 s, so one every 15 s would add a write per action. nginx allows 60 s |
| The client counts slots from the last `status` | The alternative is a message per block and player, 120,000 a second |
| A block is one message in several frames | Clients need no reassembly, and the library's write buffer stays at 4 KiB |

## Who gets a receipt before the replay

| Option | Result |
|---|---|
| Nobody | The least code, but a slow follower then delays all of its players. Not built |
| Everyone after 100 ms, remembered by address | The previous design |
| Sockets at once, HTTP never | Chosen. A socket's protocol is new, so it can require `Meterchain-Min-Height` for reads |

Making every submission wait for the height that its socket has seen is the simple rule, but on a saturated follower it would delay each
player who acts within a block of a receipt. Only a system call can turn an admission into a refusal, apart from usage, which the pending
bill already covers. So a submission waits only for a block with a system call, or after a refusal.

A lagging node used to count as fresh, because clients that leave a node can make the next one lag. It is now stale, since a proxy can act
on nothing else. `allow_stale` is the way back when every node lags.

## Delivery

One task indexes watched ids and subscriptions, the latter by their most selective field. A block marks only the subscribers of its own keys,
and a sleeping subscription's position advances without a visit. The postings of a block, 8 bytes per key, outlive the block by minutes, so
a resumed feed skips idle blocks without reading them.

My first version woke all inboxes before it took the next block. Reading it again showed that 131,072 subscriptions to every block would then
hold up all receipts. Notices with an audience above eight now wait in a second queue. This was not measured.

`tungstenite` reserves a frame's announced length when the header arrives, and never shrinks a buffer. Counting received bytes, as I first did,
let 14 bytes hold 576 KiB outside the memory limit. It also leaves its reply to a close unflushed.

## Cost

The target was 35 µs per action over the replay. **It was missed.** `scripts/measure-players` sends 4,000 actions a second from 7,500 players
through one follower on two cores. These are alternating runs on a shared virtual machine that was compiling, in µs of thread CPU time per action:

| | Total | API thread | Admission |
|---|---|---|---|
| 11fe3a5, HTTP/1.1 with reused connections, no feeds | 102, 92, 91 | 65, 59, 58 | 26, 22, 23 |
| Sockets with a feed each | 68, 60, 54 | 45, 41, 39 | 16, 16, 14 |

The gain in admission comes from its fixed tick. Admission and forwarding alone take about 21 µs, so the target leaves 14 for the socket, of which
the kernel's read and write take about 11. The rest of the profile is flat, with the allocator first at 8%. That suggests cache misses: a session is
touched once when its transaction arrives and once 300 ms later.

| Change | Effect on the API thread |
|---|---|
| One I/O thread instead of two on two cores, at 500 actions a second | Context switches per action fell from 1.3–2.5 to 0.6–0.8 with a pause, and stayed at 1.7 without one. One run, on machines of unequal speed |
| A pause of 2, 4 or 8 ms between wake-ups | No difference beyond the noise. It is 4 ms, and a block ends it |
| Only a refusal wakes the session after admission, and idle subscriptions are skipped | From 52–60 µs on separate machines to 36–51 µs on the shared one, so not a controlled comparison |
| Huge pages on the follower, against my guess that TLB misses matter | 42 and 40 µs, against 42 and 38 without |

At 500 actions a second, which is each follower's share of the real load, wake-ups are spread over fewer actions: the API thread took 75 to 100 µs each, before the third change.

With 21 producers and 8 followers on separate machines, 60,000 sockets with a feed each and 4,000 actions a second, one run of 30 s before the third change had
p50 308–324 and p99 575–590 ms in the three generators whose reports were kept. A feed's p99 was 14 to 50 ms, counted from the generator's first message of that block,
over about 100 deliveries each. A cleartext socket with its feed takes about 6.5 KiB.

On the shared machine, with TLS and 18,000 players on three followers, killing one moved 6,000 players, and the slowest transaction took 1.65 s. Stopping a second
left more players than the survivor's descriptor limit allowed. The surplus then displaced each other for up to 30 s, and nothing was lost.

Opening a TLS socket with a feed cost the API thread 315 µs with a P-256 certificate and 698 µs with RSA-2048, in one run of 7,500 each, and left 13 KiB.
