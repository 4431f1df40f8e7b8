# After one pause, a busy follower kept closing all of its sockets

**Found by** a tester of the cluster under stress: with 15,000 sockets on one core, a pause of 3 s gave 53 s of
stalls, until the load ended.

**Cause.** A lag of four blocks closed every socket, although receipts and feeds come from certified blocks and
were on time. All players then returned and resent at once, which renewed the lag. A certified block more than
16 above the state was also dropped, so that delivery stopped until it was applied.

**Fix.** An open socket stays while the latest delivered block is within `api.max_age_ms`. A node that lags and
has no certified block above its state closes them after 1 s. Up to 32 certified blocks are queued. The node
still refuses new sockets, and refuses nothing from its state.

**Cost.** A `status` can say `stale: true` without `allow_stale`. The players of a follower whose disk hangs
leave after up to 13 s instead of 2 s, and get no results in the last 5 s.

**Measured** on a shared machine. At 8,000 transactions a second with a pause of 4 s, release 0.3.0 had a median
above 2 s for 24 s and 54,784 resends; with the fix the latency was normal after 8 s, without a resend. At
12,000 with a pause of 3 s, one of three runs recovered in 10 s. In the other two, the median stayed above 2 s
for 53 and 61 s, although nothing was resent or lost. Other work probably took the follower's spare capacity,
but no run had the machine to itself.

**Test.** `lagging_node_keeps_the_sockets_that_it_serves_from_certified_blocks`.
