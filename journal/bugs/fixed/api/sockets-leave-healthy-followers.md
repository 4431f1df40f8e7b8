# Sockets left healthy followers, and were slow to leave a lost region

**Found by** a model that ran 21 producers in four regions at 40,000 calls a second. Without a fault, one generator's 4,000 sockets reconnected up to 3,833 times.
When a region was cut off, the others' sockets reconnected 6,860 times. Its own 4,000 did so 7,915 times, and their worst second had a p99 of 5.5 s.

**Causes.** All three are in the rules of the TypeScript client, which `bench` follows. They were found by reading, since no log names a socket's reason.

- A probe had 150 ms. All sockets of a node get their receipts together, so they also probe together, as soon as one block is 100 ms late. One stall of the host then ended them all.
- A client left any node whose block was 1.4 s old, although the chain's own gaps are longer. It could not wait more, because `is_connected` was also true at a follower
  that was cut off together with its parent. The Python and C# clients trust that field, and stayed at such a follower until it turned stale after 5 s.
- A player of a lost region moved to the region's other follower first, and waited there with doubled timeouts.

**Fix.** A producer that hears no quorum reports the delay of an isolated one in each pong, which 0.5.0 already passes down the tree. Its followers then report that they are not
connected, after about 310 ms. A client leaves those when their block is 0.9 s old, accepts no handshake from them, and waits up to 3 s at a connected node. A probe has 350 ms.

**Cost.** A frozen node is left after 950 ms instead of 750. One that is connected but gets no blocks is left after 3 s instead of 1.4, and so is a follower of a lost region that still runs 0.5.0.

**Tests.** `followers_at_every_depth_learn_that_their_producer_is_cut_off` and `player_leaves_a_cut_off_region_for_a_fallback_that_is_equally_late`. Four cases in `scripted-sockets.test.ts`
failed without the client's fix: two and four missed slots, the stall of 300 ms, and the nodes that are cut off together with their producers.
