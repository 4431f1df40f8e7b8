# One resent transaction made a late follower refuse a whole batch

**Found by** a tester of the fixes for hangs, on a follower with syncs of 5 s. No release had this bug.

**Cause.** A request with an id from a certified block waited for that block before it admitted anything.

**Fix.** Only a request with nothing else to admit does so. In any other, such a transaction is `final`, with
`not_ready` in place of its receipt if the block is not applied in time.

**Cost.** The client must resend for that receipt.

**Test.** `resend_from_an_unapplied_block_does_not_hold_back_its_batch`.
