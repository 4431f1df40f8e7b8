# A node served abandoned blocks for good if the operator's keys had changed in them

**Found by** a model that reviewed the stated limits of 0.5.0.

**Cause.** A node gives up blocks only for the operator's keys in its latest state, or a replaced key could stop the chain. It therefore refused a genuine recovery from before a change of keys, and
went on serving the lost blocks as stale.

**Fix.** The node still keeps its blocks, because it cannot tell that recovery from a forged one. But a forged recovery does not end the node's branch. A stale node that sees such a recovery now
withholds its blocks, also after a restart, until it applies another one.

**Cost.** While the chain is halted, whoever has the network key and a replaced operator key can make nodes refuse stale reads. The admin address still serves them.

**Test.** `stale_node_withholds_blocks_that_a_recovery_with_earlier_keys_abandons`, which was seen to fail without the fix.
