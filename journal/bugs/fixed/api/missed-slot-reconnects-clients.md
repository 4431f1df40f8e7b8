# One missed slot made the TypeScript clients that waited for a block reconnect

**Found by** a review of the journal. With two of four producers paused for 880 ms, all 50 subscribers of a follower
reconnected in each of 6 trials. After the fix, none.

**Cause.** The client left a node whose latest block was 900 ms old. From one connection, a missed slot looked like a
node that is cut off.

**Fix.** A follower pings its parent every 60 ms, and so knows the difference. Its socket's `status` has `is_connected`,
with which the client waits until the block is 1,400 ms old. A higher limit for every node was rejected, because it
delays each failover. The slowest move across a follower's partition took 1.1 s in three runs, against 1.1 to 1.4 s.

**Cost.** A client leaves 500 ms later if its follower is cut off together with its parent, or has raised its thresholds
after several changes of parent. Release 0.3.0 lacks the field, so its clients still reconnect. Producers got
[their own fix](missed-slot-reconnects-producers-clients.md).

**Test.** "one missed slot makes no waiting client reconnect" in `sdk/typescript/tests/scripted-sockets.test.ts`, "a
socket's status says whether the follower is cut off" in `followers.test.ts`, and
`follower_tells_a_missed_slot_from_a_partition_within_180_ms`.
