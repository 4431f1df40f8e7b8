# After installing a snapshot of another branch, a ready node served abandoned blocks

**Found by** a tester of history and exports. A follower that was paused during a recovery served an abandoned
block, and its feeds skipped the live branch's receipts.

**Cause.** The API's caches of blocks, indexes and ABIs are keyed by height or slot, and nothing emptied them.

**Fix.** They are emptied when the new head is not a child of the previous one. Every open subscription then
returns to its last known block and checks that it is on the new branch. By reading, a read that starts before
the installation and ends after it could still insert one old block; that was not reproduced.

**Cost.** Cold caches after a snapshot.

**Test.** `snapshot_of_another_branch_ends_feeds_and_empties_the_caches`.
