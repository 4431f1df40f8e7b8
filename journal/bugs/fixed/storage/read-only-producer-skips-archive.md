# An emptied producer that keeps every block never caught up

**Found by** a model that tested the operator's tools of 0.5.0. With `read_only`, `storage.archive` and pruning peers, it stayed at height 0 through restarts, although the archive had every block.

**Cause.** It skipped the import so that it could take a peer's snapshot, but with `storage.archive` it takes none unless a peer has its next block.

**Fix.** It skips the import only for a seed that has that block.

**Cost.** It replays the archive before it votes.

**Test.** `a_producer_that_keeps_every_block_imports_what_its_seeds_have_pruned`.
It failed without the fix, and the tester's script no longer shows the bug.
