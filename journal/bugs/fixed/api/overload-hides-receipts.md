# Under overload, executed calls got no receipt

**Found by** offering twice the capacity for 30 s over HTTP to two followers. `bench` reported 15 to 21% of the calls as lost, although
they were in the chain and charged.

**Cause.** There were two.

- A waiting request counted about 1 KiB for each call against `api.max_buffered_bytes`, so a full mempool alone nearly reached that limit.
  Eviction takes the largest and oldest holder, which was the connection with the most admitted calls. Its client sent them all to the other
  follower, which then exceeded its limit too.
- A notice named only the id. The block cache holds 130,000 entries, so a watcher that was one or two large blocks late searched the log, at 35 µs a
  call on two low-priority threads.

**Fix.** The waits of admitted calls have their own budget, 4 KiB for each transaction that the mempool can hold, and close no connection. Beyond it
they count as buffers again, because a client can repeat a pending call without limit. Refusing there instead would let one address
have others refused. A notice now carries its entry, and the cache keeps every block whose notices are still due.

**Result.** Four producers and two followers on six cores, 50,000 calls a second for 30 s and then 4,000, one run each. Both builds have clients that
back off, and neither has the later limit on admission.

| | Executed | Of those without a receipt | Evictions | Resent | Last second with a p99 above 1 s |
|---|---|---|---|---|---|
| Before | 1,230,558 | 344,796 | 60 | 26,970,147 | 73 |
| After | 1,167,865 | 0 | 0 | 0 | 45 |

**What remains.** A connection that does not read its responses is still closed, with its waits. An entry with more than 1 KiB of arguments and
outputs is not copied, so a late watcher reads it from the disk.

**Tests.** `waits_for_admitted_transactions_outgrow_the_buffers_and_get_their_receipts` and
`slow_reader_gets_its_receipt_without_the_cache_or_the_disk`.
