# The mirror gives a retried prize the wrong sender while a node restarts

**Found by** a model that tested the mirror. One node had pruned the first attempt, and the other was restarting. The prize's event got the
retry's sender for good.

**Cause.** The Rust client reported one node's `history_unavailable` in preference to another's outage. The mirror concluded that no node has the
block, and then used the retry's sender.

**Fix.** That error is reported only if every node of the chain gives it, so the mirror waits. If all do, the events have a null sender. Waiting then
would let anyone stop a mirror of pruned nodes for good, by retrying an old call.

**Test.** `reads::history_is_not_unavailable_while_a_node_is_down`, which failed without the fix, and the pruned case of
`retried_call_has_the_row_and_the_events_of_its_original_sender`, which used to assert the guess.

**Cost.** A URL that is down for good stops a mirror at such a retry, with a warning, until it is removed. A command with such a URL reports the
outage instead of the pruning.
