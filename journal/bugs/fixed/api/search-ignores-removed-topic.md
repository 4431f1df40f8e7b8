# After a topic was removed, totals and exports omitted events and succeeded

**Found by** a tester of history and exports.

**Cause.** The node compared only the deployments in the range and the active one.

**Fix.** It compares with every stored deployment, and caches the result until the contract's next one.

**Cost.** After a forced removal, bounded searches of that event fail until the topic is restored.

**Test.** `range_after_the_removal_of_a_topic_is_refused`.
