# Chains on protocol versions 1 to 3 keep the faults of their rules

Status: a [stated limit](../../../docs/reference/limits.md). Release 0.4.0 (4ac163fe) has the expected-failure tests that show it.

**Found by** reviews of the promises.

**Symptom.** Under versions 1 and 2 a player can cancel some losses, a failed payout is lost, and a sponsor can pay
other debts. Up to version 3 a pending change can undo a revocation, a pause or a deployment, some overflows are charged, and owed calls can
fill a game's quota. A thief's sponsorship also [outlasts a recovery](../fixed/recovery/sponsorship-outlasts-recovery.md).
Until version 4, a new network key
[does not exclude a producer of release 0.3.0](../fixed/consensus/mesh-ignores-network-key.md).

**Cause.** These are validity rules of released versions.

**Attempts.** No fix is possible within a version: released nodes would reject the blocks, and stored blocks would
not replay. Leaders do what the rules leave to them, such as [renewing a
reservation](../fixed/contracts/callee-uses-reservation.md). The remedy is to schedule version 4.

**Test.** `known_issue_resources_cancel_a_loss_after_a_callee_under_version_2`,
`known_issue_tightest_limit_cancels_a_loss_under_version_2` and
`known_issue_pending_change_undoes_a_revocation_under_version_3` are expected to fail.
