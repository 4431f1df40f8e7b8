# After a recovery, a socket joined the new branch's blocks to abandoned ones

**Found by** a tester of the storage fixes.

**Symptom.** A subscription with `allow_stale` on a follower that the recovery had missed got the abandoned blocks 7
to 18, and then the live 19 to 22. Resumed after block 22, it never got the live 7 to 18.

**Cause.** A certified block was delivered before its replay by its height alone. Open sockets also outlasted a
conflict, while new requests were refused.

**Fix.** Such a block must name the last delivered one as its parent, and a diverged node delivers none. A conflict
closes the public sockets and streams.

**Cost.** One lookup of the parent's id for each certified block, which was not measured. After a conflict, subscribers
with `allow_stale` must use another node.

**Test.** `certified_block_of_another_branch_joins_no_feed` and
`conflict_closes_the_open_sockets_that_allow_stale_answers`.
