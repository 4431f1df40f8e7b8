# A gateway asks only its active follower for history

**Found by** a model that tested the gateways. While the active follower had started from a snapshot, a final transaction was `unknown` and feeds ended with `history_unavailable`, although a standby had the blocks.

**Cause.** Every request went to the active follower.

**Fix.** Lookups, searches, headers and forwarded requests go to each usable standby if the active follower lacks the history.

[If no follower has the block](gateway-cannot-prove-id-of-snapshot.md), the answer stayed `unknown` with `history_unavailable` until a later fix.

**Cost.** One more request for each standby before such an error.

**Test.** `standby_supplies_the_history_that_the_active_follower_lacks`, seen failing without the fix.
