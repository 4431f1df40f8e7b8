# A second recovery declared archived blocks as lost

**Found by** a model that tested the operator's tools of 0.5.0. After two recoveries at block 370, the second from a snapshot, every node answered 410 for blocks 256 to 369, although
`incarnations/1-SALT/blocks/256.pack` had them.

**Cause.** A pack is stored under the incarnation of its last block, and readers searched only the directories of their own lineage.

**Fix.** If those lack a block, readers use the pack in which another archived lineage forks from theirs, up to the fork, whose id they check. Imports replay it,
and a writer completes its own first pack from it, also one that 0.5.0 has uploaded, while it still has that pack.

Copying those blocks to the writer's disk during `chain resume` was not built: imports would lack them until the next pack, and `--incarnation` for good.

**Cost.** A search for the archive's end, or for a missing pack, takes two more listings, and a few reads for each abandoned incarnation. If blocks directly above
such a fork are really lost, those below it can be imported, but a node serves them only from its own disk, like any blocks directly below a gap.

**Test.** `a_second_recovery_keeps_the_blocks_that_only_the_dropped_incarnation_has_archived`.
It failed without the fix, and the tester's script no longer shows the bug.
