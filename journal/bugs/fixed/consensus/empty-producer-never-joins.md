# After a recovery from a snapshot, an empty producer never caught up

**Found by:** a tester of the operator's tools.

**How it showed:** It stayed at height 0 and logged that every peer had pruned the next block.

**Cause:** A node without a retention budget never took a snapshot.

**Fix:** A producer at genesis takes one when no peer has offered block 1 for 30 s, unless `storage.archive` is set. It
has no block to lose. The log line names the remedy for the other cases.

**Cost:** If every complete peer is down for those 30 s, the producer's history starts at the snapshot.

**Test:** `damaged_state::empty_producer_takes_a_snapshot_if_no_peer_has_the_first_block`.
