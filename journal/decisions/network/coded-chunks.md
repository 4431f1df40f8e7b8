# Compressed, erasure-coded chunks

## Problem

A block of 20,000 `arcade` transactions had 5 MB, and must reach 20 voters in the 250 to 330 ms between its publication and its seal. The test machines send a few hundred Mbit/s in packets of 1,500 bytes.

## The limit

The leader's region must upload the block once for each of its other members and once for each other region. With five producers there, and 19% for headers and recovery shards on long links,
that is 7.6 copies over five uplinks, or 1.5 each. Two routes doubled it, and the leader's uplink carried little of it.

| Computed, at 40,000 a second and 310 ms | Copies from the leader | From each relay | A relay's rate |
|---|---|---|---|
| Two routes, 248 bytes for each entry | 2 | 3.8 | 490 Mbit/s |
| Compressed, 123 bytes | 2 | 3.8 | 240 |
| Three fragments and their parity, uncompressed | 1.33 | 2.1 | 270 |
| Both | 1.33 | 2.1 | 135 |

So the relays were at the machines' limit, and some of the blocks that ended for `link` did meet one. The other costs are small: a connection within a region needs no large congestion window, and
distant ones take datagrams, so neither idleness nor CUBIC matters while those pass.

## Options

| Option | Result |
|---|---|
| One route, and a repair when it fails | Rejected. One stopped producer then delays every block |
| The leader sends to each region itself | Rejected. It needs 5.3 copies |
| Fragments with a quarter for recovery, one route each | Chosen for chunks of at least 32 KiB |
| Zstandard at level 1 for each chunk | Chosen. 248 to 123 bytes for each entry, on a devnet and on the 21 machines. Entries of over 512 bytes are left alone, so that bytes still predict time |
| The pack's columns and predictors | Not built. They reach about 120 bytes too |

Peers of 0.4.0 read neither, so both begin with protocol version 5.

## Results

Fragments alone, in the simulation: 21 producers in four regions on 400 Mbit/s, 8 MB/s of incompressible calls, and a pause of 3 s. That needed the scheduler's price for bytes set to 0. One seed.

| Routes | p99 before the pause | Median latency 7 s after it | Missed slots |
|---|---|---|---|
| Two | 738 ms | 2.7 s | 16 |
| Fragments | 710 ms | 1.2 s | 12 |

On the 21 machines at 40,000 a second, a producer without a follower then sent 55 to 60 Mbit/s on average, and streams arrived at peaks of 40 to 80 MB/s before compression. None of 288 blocks, around the loss of a region and at 60,000 a second, ended for `link`.

All threads of the asynchronous runtime together, which publish, relay, decode and forward, used 23 to 28% of a core on three sampled producers. That is 6 to 7 µs for each transaction over
several tasks. The stages were not timed singly, and neither was a real link under CUBIC.

## Repairs

With a region lost, one block on those machines took 2.2 s. The leader had published a draft of 3.4 MB at once, and the queue of its uplink dropped the datagrams of three empty chunks in between, which
went straight to each voter. Only two voters could get each chunk again, since the limit assumed that they relay it. The other nine fetched the whole block, and the TCP copies of the chunks waited behind those 7 MB.
In another view the leader was cut off, and nobody else answered repairs.

- After a burst, small chunks take the relays, and the seal also takes TCP.
- Every producer answers repairs, and a voter asks a neighbour too.
- The whole block is fetched only after a repair has had its two round trips.
- A stream that still advances is not repaired. The seal overtakes a queue, and each repair of a chunk in it was relayed to all again.

## Limits

- Any two of a chunk's four or five routes can lose it, where both of two had to. With 6 of 21 producers dropping fragments on a local network, about half of the large chunks would need a repair, against 8%. This is computed.
- A follower below another follower still gets whole blocks, uncompressed and after finality.
