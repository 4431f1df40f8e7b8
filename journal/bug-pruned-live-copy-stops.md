# A copy of a running node that prunes can refuse to start

Status: open.

**Found by** a tester of recovery.

**Symptom.** If `history/` was copied before `state/`, the node stops and advises moving the directory away. Nothing
is lost.

**Cause.** The copy's checkpoint is ahead of its blocks. A node with every block rebuilds the state, but a pruned
one cannot.

**Attempts.** None was run. The store keeps one checkpoint, so there is no earlier state, and a node cannot start
without the blocks up to it. Discarding the directory unasked would delete blocks that may be in no archive. Copying
`state/` first avoids it.

**Test.** `damaged_state::known_issue_pruned_copy_whose_state_is_ahead_of_its_blocks_starts`.
