# A review of sockets, feeds, proxies and the TypeScript client

The reviewer wrote none of this code. Every probe ran on a local devnet, on 32 cores that compilers kept at a load of 30 to 60,
once for each variant. The times therefore show only large differences.

## Faults that were fixed

| Probe | Before | After | Change |
|---|---|---|---|
| 40 transactions, each with 60 events of 4 KB whose other field is a list of 12 nested structs, beside 200 players with feeds | The players' p99 was 42 s | 0.76 s | Topics are read without a JSON tree |
| The same with 2,045 topics in each event | p99 785 ms | 608 ms | A topic allocates nothing |
| 200 sockets send empty frames, refused transactions, pings or 570 KB of JSON | Another address's `get_status` took 52 to 135 ms at the median | 0.7 to 4 ms | Uninterrupted input waits for a bulk turn every 16 KiB |
| 50 sockets use up their address's rate | 10 other players there were disconnected 37 times in 4 s | Never | Light connections have a reserve |
| 50 sockets replay the blocks of the first probe | `get_status` took up to 304 ms | Up to 56 ms, and 4 ms in a second run | Large receipts of a subscription are encoded on the read threads |
| nginx, one of three followers frozen for 25 s after a restart | Every player waited until it woke, or failed as `unreachable` | No error; slowest move 6.9 s on a socket and 14 s over HTTP | Round robin |
| Either proxy, that follower cut off | Slowest move on a socket about 6 s | At most 1.6 s | Round robin |
| 300 players of a sponsor with 5 s of allowance | p99 2.0 s | 0.52 s | An estimate takes a small share of the sponsor's allowance |
| A receipt arrives after the device has slept (scripted node) | The slot clock restarted in the past, and later calls expired at once | They execute | A receipt starts no clock, and an early expiry is signed again |
| An allowance below the highest limit (by reading, then a scripted node) | The first estimate was refused, which after a failover is conclusive only at the expiry | It fits | The simulated call also reads the allowance |
| `/v1/stream?to_height=3` on a longer chain | An empty 200 | `malformed` | |

Balancing by the fewest connections was chosen so that a restarted follower fills up again. But players leave a follower that fails silently, so it
has the fewest connections and attracts every retry. With round robin, a restarted follower fills more slowly.

Two other fixes for the topics were rejected. A cap on an event's topics bounds nothing, because a transaction can emit more events, and a cap on a
transaction's topics makes silent gaps.

The game was meant to follow a feed instead of polling. Its events all follow from the player's own actions, and a transfer, a ban and a pause have none, so a
feed would add nothing to its receipts. It polls less often instead: nine requests in 30 s for a visible tab, down from 52, and none for a hidden one.

## What held

- 72 players, on sockets and over HTTP, directly and behind both proxies, made 9,170 moves through a rolling restart, a switch from protocol version 2 to 3, a redeployment,
  a partition, a throttled follower, and a killed follower and producer. Each read its balance after every transfer and compared its feed with its calls. There was no error,
  double payment, backward read, gap or repeat.
- The 114 tests of the previous release's TypeScript client for calls, failover, upgrades and formats pass against the new node.
- 2,000 unread sockets with 64 subscriptions from height 0 each, and 200 sockets that flood `watch`, left another player's median below 3 ms and the follower below 300 MB.
- The leader's scheduling does not read `max_cpu_us`.
- Thirteen other invalid or unusual queries and three invalid headers were refused or answered correctly, and four commands printed no URL's password.

## What remains

- Behind nginx, a frozen follower still gets its share of the requests, because nginx has no health checks.
- Thousands of connections, each of them light, can use up an address's reserve too.
- By reading: each IPv6 address counts as a client of its own, and one missed slot makes the players who wait for a receipt reconnect, because the client leaves a node whose block is 900 ms old.
- Pruned nodes behind a proxy were not tried.
