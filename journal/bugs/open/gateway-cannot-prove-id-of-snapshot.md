# A gateway cannot confirm a transaction from before every follower's snapshot

Status: open. It remains from [asking only one follower](../fixed/api/gateway-asks-one-follower-for-history.md).

**Found by** a model that tested the gateways. If no reachable follower has the transaction's block, a follower answers `final` with `history_unavailable`, and a gateway `unknown` with that error.
Only a follower that keeps every block fetches the missing one. After the transaction's expiry, both answer `unknown`.

**Cause.** A node keeps a snapshot's unexpired ids without their blocks' headers and lists of ids, so it cannot prove one.

**Options.** Passing on the follower's word would let any faulty follower call any transaction final. A fix must store those headers and lists with the snapshot, and prove an id against `transaction_ids_hash`. Or every node fetches one lifetime of blocks before its snapshot. Neither was built.

**Test.** `known_issue_transaction_from_before_the_snapshot_of_every_follower_is_final`.
