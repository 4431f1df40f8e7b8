# A final transaction counted as a charge and as a pending bill, so the player's next move was refused

**Found by** a tester who checked recorded requests against the promises: 47 of 478 moves got `pending_limit` on
a node with a large backlog.

**Cause.** The mempool installed the new state, released its lock, and only later removed the block's
transactions.

**Fix.** Admission checks limits only between finalizations, under a second lock that selection does not take.
Publishing the height later would have helped only the clients that had seen the receipt.

**Cost.** Admission pauses while a block's transactions are removed. That was not measured.

**Test.** `final_transaction_is_never_both_a_charge_and_a_pending_bill`.
