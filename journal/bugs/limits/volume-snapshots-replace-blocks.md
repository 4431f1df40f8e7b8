# Final blocks can be replaced after `f + 1` producers restore volume snapshots

Status: a [stated limit](../../../docs/reference/limits.md). Release 0.4.0 (4ac163fe) has the expected-failure tests that show it.

**Found by:** a reviewer.

**How it showed:** In the simulation, four producers that return to an earlier disk, with no other node, vote again in
views that they have finalized.

**Cause:** Take two runs. In one, the producers lose power at time T and restart a day later. In the other they run on,
are restored to T a day later, and reach no node that knows more. Every byte, clock and message is the same in both. The
first must continue, so the second does too.

**Attempts:** No fix is possible without a counter outside the restored machines. A file beside the key is part of a
machine's snapshot. Waiting for the operator whenever the last block is old would end unaided recovery from a long power
loss, and would miss a recent snapshot. The survey at each start already uses any reachable node. File copies are
detected, [also without their stamp](../fixed/consensus/copy-without-stamp-counts-as-intact.md).

**Test:** `lost_disks::known_issue_all_producers_rolled_back_without_a_witness_vote_again`.
