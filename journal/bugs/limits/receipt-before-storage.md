# A follower can restart below a receipt that it has sent

Status: a [stated limit](../../../docs/reference/limits.md). Release 0.4.0 (4ac163fe) has the expected-failure tests that show it.

**Found by** the promise audit, and reproduced by a tester who checked recorded requests against the promises: a
follower with a slow disk restarted one or two blocks lower.

**Cause.** A socket gets a receipt once its block is certified, before this node has stored it.

**Attempts.** A trial sent receipts only after the block was stored. No restart was then below a receipt (0 of 3,
against 3 of 3). But with syncs of 600 ms the follower refused its fifth call and closed the socket, where it otherwise
answers each in 0.5 s. That is [the dismissal of players](../fixed/api/lagging-follower-closes-sockets.md) again, which is
worse, so the trial was undone. No node can both wait for its disk and answer while that disk lags. The certificate
proves that a quorum has stored the block, and the restarted follower answers `not_ready` until it has caught up, so
nothing is lost and no answer is wrong.

**Test.** `known_issue_follower_stores_a_block_before_it_sends_a_receipt`.
