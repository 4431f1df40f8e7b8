# Gateways

## Problem

Followers were the tail of the p99. On two cores at 10,000 transactions a second, one took 42 µs for each transaction of the chain
and 62 µs more for each action of its own players. At 40,000 a second the first part alone fills such a machine.

## Design

The aim was one implementation of the API. These options were decided by reading the code; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| How receipts reach the API | A second delivery path for gateways | The API's own, on blocks that have only some entries. Subscriptions had to learn from which height those blocks cover them |
| How routes read state | Running a route again after each missed key; a `State` whose pages are remote | A `StateReader` that blocks a read thread. Row feeds and socket authentication then worked unchanged |
| Proof of a range | Revealing both neighbours, one of which can be a whole module | The nodes that the scan visits, with one algorithm for prover and verifier |
| Where the link listens | A new port; the relay, whose key an exposed gateway would have to hold | A WebSocket on the admin address |
| Routes without proofs | Refusing them, which breaks simulations and history pages | Forwarding by default, marked with `Meterchain-Verified: false` |
| Below protocol 5 | Whole blocks, whose headers also lack the incarnation | The gateway stays unready and says why |
| Old heights | Unverified answers from stored past states, which have no tree | The follower keeps three trees, and up to four that clients keep reading |

## Measurements

All on one shared machine: 4 producers on 6 cores, and each follower and gateway on 2. `arcade`, one transaction for each message.
The same build varied between 32 and 54 µs with the machine's other load, so only large differences mean anything.

| First version, 10,000 a second on 10,000 sockets | Follower, µs for each transaction | Gateway | p99, ms |
|---|---|---|---|
| A follower without players | 42 to 45 | | |
| Players on the follower | 104 | | 611 |
| Players on a gateway | 66, of which 10 in the link | 54 | 602 |
| The same in six quieter runs | 42 to 54, of which 6 to 8 in the link; 29 to 38 without players | 32 to 46 | 571 to 592 |

The rest of the follower's extra cost is admission and forwarding. A gateway without players took 0.014 cores, at 10,000 and at
25,000 a second alike. About four fifths of a gateway's cost is the socket code that followers have too.

| The active follower, at 4,000 a second | p99 of the 12 s run, ms | Slowest | Feeds |
|---|---|---|---|
| Killed | 547 | 562 | No gap or repeat |
| Frozen | 894 | 1,310 | The same |
| Cut off | 1,080 | 1,160 | The same; 55 of 4,000 sockets reconnected, because the gateway said that it was not connected. It now asks all followers |

One row read 30,000 times a second took 0.69 cores of a gateway and nothing measurable of its follower.

Reads of different accounts first cost the follower more than answering them itself: each key was a message and a proof, and 64
work-stealing threads searched each other's queues. Reads now share a proof each millisecond, and idle threads sleep. Both changes
came together; the gateway's read threads alone fell from 1.0 to 0.2 cores. Two alternating runs each, with other commits between them:

| 10,000 account reads a second | Gateway, cores | Follower, cores |
|---|---|---|
| Before | 1.93, 1.90 | 0.72, 0.77 |
| After | 1.06, 0.93 | 0.21, 0.19 |

In the same runs an action cost the gateway 45 and 38 µs before, 41 and 40 after, and the follower's link 5.5 to 6.0 µs. The aim of 35 µs is not met.

When a gateway was killed and its sockets moved to another, that one's own 2,000 players had a p99 of 539 ms in one run (the first
version, up to 16,000 sockets) and 1,170 ms in another (12,000 sockets, which themselves had 3.2 s and lost nothing). The cause
of the difference is unknown. The generator shared its cores with the producers, and 100,000 sockets were not tried.

## What went wrong

- **Failover was assumed to be free.** On 28 gateways with 500,000 sockets, four collapsed. A gateway that was short of CPU took its
  own backlog for a follower's silence and lag, changed follower every 0.7 s, and sent 18,000 sockets' interests again each time.
  It now judges by what has arrived, counts only time in which it has run, and backs off. With 12,000 sockets and 0.15 cores for
  9 s, one run each: 7 failovers and 7 lost calls before, none of either after. The p99 was no better (10.3 and 11.3 s), and more
  sockets reconnected (5,465 and 9,706), since a gateway without CPU becomes stale either way.
- **`pending` was believed.** A follower's mempool still holds a transaction whose block is certified but not applied. If the link
  had sent that block without it, as for a player who comes from another gateway, the client waited until the expiry.
- **Any known epoch could certify any height.** A review found that retired keys could continue the chain of a running gateway.
- **A placeholder header showed in `/v1/status`** before the first block. The audit reported it as a second root of block 0, with 858
  violations of agreement and none of any other promise, through all its faults except the protocol upgrade.
- **Batches of submissions every 4 ms instead of 2** and a skipped search for each new submission came from a profile. Their
  comparison was void, because the script ran the old binary six times. Those are the six quieter runs above.
