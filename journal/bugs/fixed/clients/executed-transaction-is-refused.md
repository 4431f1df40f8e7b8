# A node answered `refused` for a transaction that it had admitted and that was executed

**Found by** a tester who checked recorded requests against the promises. A follower forwarded a transaction,
was cut off, installed a snapshot, and answered the waiting request with `refused`.

**Cause.** A lookup that the history did not cover was reported with the status `refused`, which means that the
request admitted nothing.

**Fix.** Its status is `unknown`, with the same error.

**Cost.** None. The released clients already treat that error as an unknown outcome.

**Test.** `node_without_the_history_never_answers_expired`.
