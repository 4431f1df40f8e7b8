# A follower that started below a stale parent became fresh on old state

**Found by** a tester who checked recorded requests against the promises: the follower was 15 blocks behind,
with an age below 50 ms.

**Cause.** The first block's arrival was taken as its due time.

**Fix.** On catching up, a node assumes that its block is as old as its path's round trips and its lag allow.
Earlier blocks or shorter round trips then lower the age. Sending the parent's age would have needed a new
message.

**Cost.** The age can be too high by one round trip to a producer.

**Test.** `node_that_catches_up_over_a_delayed_path_is_stale`.
