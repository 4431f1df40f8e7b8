# Beside a 0.2.0 node, histories and totals could miss what a sponsor had paid

**Found by** the developer who fixed [the totals](../clients/typescript-totals-from-old-node.md), with scripted nodes. Behind a
proxy with nodes of 0.2.0 and of a later release, a sponsor's totals could be empty. `getAccountHistory` also took a 0.2.0
node's page, which lacks sponsored transactions.

**Cause.** Such a page of 0.2.0 has the same fields and headers as one of 0.3.0. The client and the commands asked the
URL for its status, but a proxy can pass that request to another node.

**Fix.** A page without `Meterchain-Slot` is judged by the protocol version of its own block, which every node reports
alike. Version 1 has no sponsors, and 0.2.0 applies no block of version 3, so only a page of version 2 is refused.
`account history` has the same check, because its 32 status requests can miss one of many nodes.

**Failed attempt.** The sources showed no request that 0.3.0 answers and 0.2.0 refuses, except with a `topic`, which changes the
result.

**Cost.** Two more requests for a page of release 0.3.0. While a chain is at version 2, histories and empty totals need
a node of release 0.4.0. With the released binaries, 0.2.0 and 0.3.0 were refused at version 2, and 0.3.0 answered at
versions 1 and 3.

**Test.** `sdk/typescript/tests/outages.test.ts`, "…behind a round-robin proxy…" and "a page without a slot…", and
`command_answers::page_without_a_slot_is_refused_in_protocol_version_2`.

**Removed in 0.5.0,** with its tests: a network upgrades through 0.4.0, so no older node is beside this release.
