# `account history` printed the totals of a 0.2.0 node under their new meaning

**Found by** a tester of the operator's tools and a tester of histories and exports.

**Symptom.** A player's `charged_us` included what a sponsor had paid, and the sponsor had paid nothing. A search by
topic failed at the old node instead of using an upgraded one.

**Cause.** The commands took the answer of any node.

**Fix.** Histories, totals and exports by topic skip a node that lacks protocol version 3, and fail if there is no
other. That replaces a special case for such nodes' truncated totals.

**Cost.** One status request for each page. These commands need an upgraded node.

**Test.** `command_answers::totals_do_not_come_from_a_node_that_omits_sponsored_transactions`.

**Removed in 0.5.0,** with its tests: a network upgrades through 0.4.0, so no older node is beside this release.
