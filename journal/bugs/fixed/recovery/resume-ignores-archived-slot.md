# `chain resume` skipped its wait although the archive had lost blocks

**Found by** a model that tested the operator's tools of 0.5.0. Under version 4, `--last-slot` was the restored node's `final_slot`. The command printed that 24 archived blocks were abandoned, did not wait,
and a lost transaction became final again.

**Cause.** Every slot up to the kept one meant that no block was lost, before the archive's last slot was looked at.

**Fix.** Only 0 skips the wait regardless of the archive.

**Cost.** Such a recovery waits for up to 5 minutes, as the manual said.

**Test.** `wait_counts_from_the_last_slot_of_the_abandoned_branch`.
It failed without the fix, and the tester's script no longer shows the bug.
