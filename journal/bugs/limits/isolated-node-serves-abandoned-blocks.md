# A node that has not heard of a recovery serves abandoned blocks

Status: a [stated limit](../../../docs/reference/limits.md).

**Found by** a review of an earlier fix.

**Symptom.** A node that a recovery did not empty answers from the abandoned branch, marked as stale, until it
reaches a peer of the resumed chain. Since
[incarnations](../../decisions/consensus/incarnations.md), any such peer suffices, [even if the operator's keys changed](../fixed/recovery/changed-keys-leave-abandoned-blocks.md) in the lost blocks.

**Cause.** The node's disk and inputs are the same as during a partition or a halt, where stale answers are
documented.

**Attempts.** The cases in which peers give evidence [are fixed](../fixed/recovery/abandoned-node-without-conflict.md). The last of
them was an undone change of epoch, whose evidence leaked, retired keys could sign too. A follower or a starting producer now verifies such a
branch from genesis if a seed has it, and withholds its stale answers until its own chain grows. It does not stop.

Two more cases are fixed:

- **`expired` for an id that ran on the resumed chain.** An independent record had 26 such lookups. A stale node now answers with
  the retryable `not_ready`, as it already did in place of every other refusal. What remains is what that node had also answered before the
  recovery: the blocks and receipts that the operator gave up.
- **An empty node whose only source missed the recovery.** It cannot refuse the blocks: emptied producers must fetch those of a halted chain from
  one surviving follower, which looks the same. Waiting for every seed fails for that reason too. It can refuse to answer from them, and does so
  until it has once seen its branch advance. A marker file carries that across restarts. Withholding the blocks of *every* starting node needs no
  file, but would end the backups of a halted chain after any restart. A node that was behind, and not empty, still counts as the case below.

No fix exists for the rest. Take two runs in which a node is cut off at the same block. In one the producers continue
or halt, and in the other the operator resumes them from a backup. The node's disk, clock and messages are equal in
both, so it answers alike. Refusing in both would end the documented reads and backups of a halted chain, and a time
limit only moves the boundary, since a recovery can be faster. A client that cannot accept this rejects stale answers.

**Test.** `recovery::known_issue_node_without_peers_serves_no_abandoned_block` is expected to fail. The fixed parts have
`follower_of_an_undone_epoch_withholds_its_blocks_and_stops_no_restarted_producer`, `stale_node_reports_no_transaction_as_expired` and
`empty_node_serves_no_block_of_a_forgotten_seed`.
