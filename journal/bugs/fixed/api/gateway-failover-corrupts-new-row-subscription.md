# New row subscriptions hold wrong rows after a gateway's failover

**Found by** a model that tested the gateways. After a failover to a follower that was one block behind in its replay, 9 or 10 of 40 new subscriptions got block H - 1's rows as the snapshot of H, and never H's changes.

**Cause.** The successor starts a new query at its own applied height. The gateway marked that feed current, which raised its position to the previous follower's progress, and then discarded the notices in between as old.

**Fix.** A feed never starts from a notice below the hub's progress. It reads its rows at the gateway's head instead.

**Cost.** Such a subscription waits until the successor has applied the gateway's head.

**Test.** `new_row_subscription_is_right_after_a_failover_to_a_follower_that_is_behind`, and both `gateway_answers_as_a_follower` tests. All were seen failing without the fix.
