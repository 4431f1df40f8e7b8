# Marks of 0.4.0 hid a branch that a later recovery had returned to

**Found by** a model that tested the operator's tools of 0.5.0. The import exited with 0 at block 374 instead of 511, and later failed there for good, while the writer counted those packs as archived.

**Cause.** 0.5.0 honoured the marks in `abandoned/`, but no longer revoked any.

**Fix.** `chain resume`, and a writer at its start and every 10 minutes, revoke each mark whose pack has this chain's seeds at or below the first recovery's block.
The signed recovery is what shows that this branch is live. The revocation has the format of 0.4.0, so readers of 0.5.0 follow it too.

**Cost.** None on a chain without marks, beyond one listing.

**Test.** `a_recovery_revokes_only_the_marks_of_the_blocks_that_it_continues`.
It failed without the fix, and the tester's script no longer shows the bug.
