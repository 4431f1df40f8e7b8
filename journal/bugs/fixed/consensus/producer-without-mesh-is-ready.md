# A producer without consensus connections stayed ready, and every call that it accepted expired

**Found by** a tester who reviewed the forwarding of transactions.

**Cause.** The producer got final blocks over the relay, and readiness tested only their age. It sends
transactions only over the mesh.

**Fix.** A producer is stale, and logs why, once it has applied six blocks while no quorum answered it. Counting
blocks keeps a halted chain and a new epoch from triggering that.

**Cost.** Such a node serves no players, although its reads would be current. The calls that it accepted earlier
must be resent elsewhere.

**Test.** `producer_is_isolated_only_while_the_chain_advances_without_it`.
