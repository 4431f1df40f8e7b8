# On protocol version 5, a failed settlement loses its ticket

Status: open on version 5. [Version 6 keeps and retries the ticket](../fixed/draws/failed-settlement-loses-stake.md), and also those that were committed before it.

**Found by** a model that tested as a game studio.

**Cause.** Under version 5, the only valid settlement of a contract is that of its oldest ticket, and it removes the ticket whatever its outcome. Released blocks must keep those rules.

**Why no policy prevents it.** Take a ticket whose settlement fails under the active code, and a later one of the same contract that would execute. A leader has two choices.

| Choice | Result |
|---|---|
| Include the failing settlement | Its stake is lost |
| Leave it out | No later ticket of that contract can be settled until the code changes |

So every policy that keeps the first stake withholds all later prizes, for a time that only the deployer can end. One player who can make a settlement fail would stop the game, and a game that aborts on a loss, which works under 0.5.0, would stop at its first loss.
The policy would also hold only while every leader follows it: one producer of 0.5.0 includes the settlement in its next turn, and the others must accept that block.

Leaders do take the second choice where the failure is known to end by itself: while an index is being built, and for a minute after an activation.

**Test.** `known_issue_failed_settlement_of_version_5_is_paid_after_a_repair`.
