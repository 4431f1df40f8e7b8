# A player can leave the resources of one call unpaid with each sponsor

Status: open.

**Found by** a tester of accounts and rights.

**Symptom.** Five sponsored calls and one of the player's own used 19,269 µs of resources, and were billed 7,529 µs.

**Cause.** Resources after a draw can exceed `max_cpu_us`, and only the next call of the same sponsor and player
collects the excess.

**Attempts.** None was implemented, because each place to collect it breaks another rule. The call's own bill may
not exceed `max_cpu_us`. Failing the call cancels its draw. Other players' bills would pay for this player. A
sponsored player can have no allowance of its own. The sponsor's own `unpaid_us` is collected only if it sends calls
itself.

**Test.** `known_issue_player_that_leaves_a_sponsor_leaves_its_last_call_unpaid` is expected to fail.
