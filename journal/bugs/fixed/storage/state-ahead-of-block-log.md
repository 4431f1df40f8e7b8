# A file copy of a running node exited at every start

**Found by:** a tester of recovery.

**How it showed:** With `history/` copied before `state/`, the node said that the block log lacks the checkpoint's
block.

**Cause:** That comparison came after the only place that discards a corrupt state.

**Fix:** A checkpoint above the block log counts as a corrupt state, and is rebuilt if the history starts at genesis. A
node that has pruned stops with the remedy instead, because it could catch up only by deleting its blocks. An empty
block log discards nothing, since it may be an unmounted volume.

**Cost:** The replay of the history.

**Test:** `damaged_state::copy_whose_state_is_ahead_of_its_blocks_catches_up`.
