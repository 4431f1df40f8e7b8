# The audit did not hold followers to their receipts, and accepted `pending` for an expired key

**Found by** a reader of the journal, and examined by a reviewer who wrote neither the node nor the checker.

**Followers' receipts.** Commit `f543003` exempted them from the check that a node restarts with every height
that it has confirmed, because a lagging follower reported receipts before it stored their block. Since then HTTP
reports a receipt only after the block is stored and applied, but the exemption had stayed. It is removed.

A WebSocket's receipt confirms no local height, because the client has to ask for it. That a follower can restart
below such a receipt is [an open bug](../../limits/receipt-before-storage.md). The audit still requires each of them to be in the
final chain.

**Expired keys.** Commit `fd35e7e` judges a refused session key at the slot after the node's last block. That is
right, since no later block has an earlier slot. But no version of the checker judged an admission: a node could
answer `pending` for a key that had expired or been revoked, and the short-lived transaction then expired unnoticed.

The checker now requires that the key of a `pending` transaction was valid, at the slot after a height from which
the node can have answered, in at least one of its submissions. It cannot require that of every answer, because a
key can expire after the admission, and the id then stays `pending` on each node that has it.

**Cost.** None for the node.

**Tests.** `test_follower_may_lose_only_a_block_that_it_confirmed_on_a_socket` and
`test_expired_session_key_is_pending_only_after_a_valid_submission` fail with the earlier checker. Five records at
100 transactions a second pass both checks: two of `scripts/audit run`, and one each of `recover`, `outage` and the
faults of consensus files.
