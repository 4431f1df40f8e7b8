# `getAccountTotals` returned the totals of a 0.2.0 node under their new meaning

**Found by** a review of [the commands' fix](../commands/command-totals-from-old-node.md). `sponsored_us` and
`failed_call_count` were missing or NaN, and a player's `charged_us` included what a sponsor had paid.

**Cause.** The client took the answer of any node.

**Fix.** A page whose rows lack `sponsored_us` counts as `history_unavailable`, so the client tries other nodes and then
fails. For an empty page without `Meterchain-Slot`, the node's status decided, which
[a proxy could defeat](../api/old-node-omits-sponsored.md).

**Cost.** One status request for an empty page of release 0.3.0. Totals need an upgraded node.

**Test.** `sdk/typescript/tests/outages.test.ts`, "totals skip release 0.2.0…".
