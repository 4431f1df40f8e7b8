# Behind a proxy, `account history` still printed the totals of a 0.2.0 node

**Found by** a tester of the operator's tools. Through a round-robin HAProxy, 3 of 8 commands printed wrong sums and exited with 0.

**Cause.** The [check of the release](../commands/command-totals-from-old-node.md) is a request of its own, which another node can answer.

**Fix.** While the chain's protocol version lets such a node follow, the check asks the URL 32 times, and refuses it if any
answer is from one. A page cannot show its release, because an empty one is the same in 0.2.0 and 0.3.0. An old node that
the proxy selects for none of the 32 requests is not detected.

**Cost.** One more request for each command and URL, or 32 before protocol version 3.

**Test.** `command_answers::totals_do_not_come_from_a_proxy_with_a_node_that_omits_sponsored_transactions`.

**Removed in 0.5.0,** with its tests: a network upgrades through 0.4.0, so no older node is beside this release.
