# An archive writer repaired nothing after a recovery while block time differed from its clock

**Found by** a developer and a tester, by reading. With block time an hour ahead, a real writer did not revoke a wrong
mark of its own branch in 3 minutes. Restores end at such a mark.

**Cause.** A branch counted as [live](return-to-abandoned-branch.md) only within a minute of the writer's clock.

**Fix.** A growing branch is also live while the node is not stale, which reads no wall clock.

**Cost.** None known.

**Test.** `a_writer_revokes_the_mark_of_its_branch_while_block_time_is_ahead_of_its_clock`.
