# The TypeScript client's WebSocket and its failover

## Problem

Over HTTP a move took three requests, and each subscription held a connection. A frozen node cost a player 2 s, and a partitioned one 1 s.
The node acknowledges nothing before a result, so on a WebSocket silence is normal for up to a slot.

## Options for noticing a failed node

| Option | Result |
|---|---|
| Send a copy to the next node after 750 ms without a result | Not built. In a backlog every waiting player would open a TLS connection for each attempt |
| Ping each second | Not built. 60,000 pings a second are 15 times the actions |
| **After 600 ms of silence while a result or a block is due, ask for the status** | Chosen. No answer means frozen, and an old block means cut off. In a backlog the node is healthy, so the connection stays, and copies go over HTTP after 4 s |

The first probe timeout, 250 ms beyond the handshake's duration, gave a slowest move of 1,602 ms on a busy machine, against 522 ms without a fault. It is now 150 ms.

An idle feed expects no message and probes every 15 s. That is its delay if its node freezes while the player makes no move. Probing every 5 s would be three
probes for each action. A node that dies, drains or turns stale closes the connection itself.

Reads send no `Meterchain-Min-Height`, which would cost a preflight request from another origin. The client compares the answer's height and retries.

Node.js's own `WebSocket` cannot be unreferenced, so an open one keeps a script from exiting. Outside a page it therefore closes after 2 idle seconds.

## Figures

`npm run measure-failover` ran on a dedicated 32-core machine, with 4 producers, 3 followers, TLS and Node.js 20. Each player has a client and checks its balance at the end. No run had
an error. The table has the slowest move of three runs, with 100 players who move every 2 s. Without a fault it is 502 to 529 ms.

| Fault of the players' follower | WebSocket | HTTP |
|---|---|---|
| Kill | 507, 682, 728 ms | Not run |
| SIGTERM | 749, 657, 521 ms | Not run |
| Pause | 1,316, 1,352, 1,392 ms | 2,524, 2,512, 2,537 ms |
| Partition | 1,244, 1,413, 1,317 ms | 1,518, 1,543, 1,546 ms |

Next, the follower of 7,500 players who move every 15 s is killed:

| Version | Last reconnection | Slowest move |
|---|---|---|
| 20 player processes | 3,572, 3,775, 3,721 ms | 3,945, 4,235, 3,978 ms |
| 28 processes, and one TLS context in each | 2,630, 2,575, 2,223 ms; in the last run 658 players had not reconnected | 3,054, 2,907, 2,408 ms |
| Also 1.5 s instead of 0.75 s before a second handshake | 2,153, 1,990, 2,198 ms | 2,352, 2,279, 2,513 ms |

The aim was 2 s, and this misses it. Most of the time is the generator's: a TLS handshake takes Node.js 20 about 6 ms, so each process needs 1.6 s for its 268 players.
Real players have a device each, and this script cannot show what they would see. The first guess, that a TLS context for each connection was the cost, was wrong: sharing one
left the 6 ms. The slow handshakes did expose a fault of the client, which added a second and a third handshake to a node's load just when the first was slow.
