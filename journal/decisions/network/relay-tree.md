# How followers get blocks

> How followers get blocks. Its choice of a parent is **superseded** by [follower-routes](follower-routes.md).

## Problem

979 followers need each block, about 600 KB at peak, within a few hundred milliseconds. A small
machine sends about 120 MB/s, so one copy costs it 5 ms, and producers cannot serve everyone. The
consensus mesh is no option: it sends votes to every peer and preallocates mailboxes per peer.

## Options

Only the tree was built. The others were rejected by calculation.

| Option | Why not |
|---|---|
| Flooding gossip | Each node receives a block once per neighbour |
| Announce, then pull | A round trip more per hop, and no bound on the pulls from an early node |
| A tree computed from a member list | Followers have no list, and a dead node needs a new one everywhere |
| Self-organizing tree | Chosen: one copy per node, and constant work per producer |

Fan-outs of 4 and 8 give depth 3 for 979 followers and at most 40 ms of sending per hop. A fan-out
of 12 would give depth 2 at 60 ms per hop; it was not measured.

The hard part is telling a late parent from a slow chain without a wall clock. Heartbeats detect
only silence. So each node compares itself with a random peer, whose handshake carries a
certificate. The same probe spreads addresses and finds shallower vacancies.

## What failed

The simulation passed on its first seed. Fourteen more seeds, a review against the node's code and
runs with real processes showed these errors.

| Symptom | Cause | Change |
|---|---|---|
| A producer had vacancies although 400 followers had joined | It announced itself only by random probes, one per 4 s on average | It probes in each of its first 8 ticks |
| A parent that reported a cyclic path was chosen 17 times | That failure did not suspend its address | It does |
| A follower that moved to a producer got one block a slot late | A stream has no backlog | It requests a catch-up on attaching |
| Delivery could stall until a restart | A block published above a gap, or dropped by a full queue, counted as delivered | Gaps do not count, and delivery restarts after 8 s without an applied block |
| A follower at 0.05 core had 12 parents within a minute | Every parent looks late to an overloaded child | A node more than 16 blocks behind does not judge its parent |

## Measurements

One run each, on a 32-core machine that other jobs loaded to 50–130 runnable threads. The times
show that the design works; they are not its performance.

| Run | Result |
|---|---|
| 21 producers and 979 followers, started at once | All ready in 18 s. Every follower had attached once. Depths 84 / 669 / 226, and a minute later the optimal 84 / 672 / 223 |
| The same at 50 transactions/s, sent to all nodes | Lag p50 108 ms, p99 323 ms. 1,500 of 1,500 final, no missed slot. All 1,000 nodes matched a replay at all 159 heights |
| 150 followers, a tenth at 0.25 core | Lag p99 of the others 48 ms; 59 ms while a tenth was killed; 43 ms while a fifth was cut off |
| 30 followers at 4,000/s | Lag p99 275 ms; 276 ms with the three largest parents at 0.25 core |
| The same with those parents suddenly at 0.05 core | Lag up to 2.7 s until their children had left, within about 11 s; then p99 162 ms |

The last row is the remaining weakness. Relaying does not wait for replay, but the two share the
node's CPU time.
