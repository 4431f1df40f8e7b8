# A resent transaction was `pending` on the node that had reported it as final

**Found by** a tester who checked recorded requests against the promises, on a follower with a slow disk.

**Cause.** A socket reports a certified block before it is applied. A resend over HTTP noticed that only after
admission, when the request may not fail, and so dropped its `not_ready`. A full read queue had the same effect,
and the older state could also refuse the resend.

**Fix.** The request looks for its ids in the certified blocks before admission, waits for that block, and
otherwise fails with `not_ready`. Admission's refusal of a certified id is ignored. If the read queue is full, a
final transaction is `final` with an error in place of its receipt.

**Cost.** This first [held back the rest of a batch](../clients/resend-withholds-batch.md).

**Test.** `certified_receipt_reaches_a_socket_first_and_never_becomes_pending_again`.
