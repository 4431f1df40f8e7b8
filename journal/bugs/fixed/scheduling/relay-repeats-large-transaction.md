# Two relays sent every copy of a large transaction, which cost views on links that could carry it

It remained of [the stall that a stress tester found](large-transactions-stall-thin-links.md). With 21 producers at 50 Mbit/s and calls of 500,000 bytes pending,
light calls had a p99 of 3.5 s.

**Cause.** A chunk holds whole entries, and each of its two relays sent it to 19 peers in turn.

**Fix.** The leader divides a chunk with a transaction of over 64 KiB into signed fragments, and gives each to two of the producers. Voters announce that they accept
fragments, so a chain with a released node uses none. A chunk is requested whole once no fragment has arrived for 400 ms.

| Three such calls, 4 simulated runs | Missed slots before | After |
|---|---|---|
| 21 producers at 50 Mbit/s | 7 to 10 | 0 |
| 7 at 20 Mbit/s | 6 to 10 | 3 |
| The same, with the calls at every producer | 11 to 17 | 3 to 4 |
| 7 at 10 Mbit/s | 14 to 19 | 7 to 10 |

On a devnet, one relay for each fragment missed no slot where two missed 2, but then any one stopped producer loses every such chunk.

**Cost.** Two new kinds of message, one more small message from each voter in each view, and a signature for each fragment.

**Tests.** `large_calls_travel_in_fragments_among_21_producers_at_50_mbit`, and those of `crates/node/src/stream/fragments.rs`.
