# A follower can restart below a receipt that it has sent

Status: open.

**Found by** the promise audit, and reproduced by a tester who checked recorded requests against the promises: a
follower with a slow disk restarted one or two blocks lower.

**Cause.** A socket gets a receipt once its block is certified, before this node has stored it.

**Attempts.** No change was made. The certificate proves that a quorum has stored the block, and the restarted
follower answers `not_ready` until it has caught up, so nothing is lost and no answer is wrong. Waiting for the
local disk would undo [the fix for lagging followers](bug-lagging-follower-closes-sockets.md), which depends on
these early receipts.

**Test.** `known_issue_follower_stores_a_block_before_it_sends_a_receipt`.
