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

FIGURES
