# An empty follower could replay the whole chain although producers offered a snapshot

**Found by:** a tester of storage.

**How it showed:** In a roll-out, 2 of 25 followers replayed from genesis.

**Cause:** It asked a producer with a probability of 1/8, and followers that have just installed a snapshot decline.

**Fix:** From the second attempt on, two of the four sources are producers.

**Cost:** Producers serve more snapshots during a roll-out.

**Test:** `snapshot::new_node_takes_a_snapshot_although_every_follower_declines`.
