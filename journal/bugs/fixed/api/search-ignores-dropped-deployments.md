# After 1,024 deployments, searches by topic silently omitted older events

**Found by** an earlier review, and reproduced by a tester of history and exports.

**Cause.** The state keeps 1,024 deployments of a contract, and the check ended without an error when they ran
out.

**Fix.** Once the list is full, the time before its oldest entry counts as a period with unknown topics.

**Cost.** Such a range must be exported without a topic.

**Test.** `topics_start_at_the_oldest_deployment_that_the_state_keeps`.
