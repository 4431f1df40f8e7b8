# A replaced operator key takes a gateway off the chain

**Found by** a model that tested the operator's procedures. One follower was resumed from an old backup with a replaced key. Every node refused that incarnation, but the gateway stored it and answered 503, also after a restart.

**Cause.** The gateway checked a lineage only against the keys at the block that it continues.

**Fix.** Each head comes with a proof of the operator's account. A lineage that abandons the head needs those keys, as on a node. A gateway without a head first reads them from its other followers.

**Cost.** One more key in each block's proof, or one more request with a follower of 0.5.0. A genuine recovery from before a change of the keys needs a restart of the gateway.

**Test.** `recovery_by_a_replaced_operator_key_is_refused_by_running_and_starting_gateways`, seen failing without the fix.
