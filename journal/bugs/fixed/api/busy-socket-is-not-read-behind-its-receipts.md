# A busy socket was not read while its receipts filled the link

**Found by** a model that traced the slowest 1% of a run in four regions. A third of them came from the ten busiest senders, in episodes of several seconds.

**Symptom.** Their receipts were late, and their new calls reached a block 1 to 2 s late as well. `ss` showed 811 KB unread at the follower, on a socket whose send queue was full.

**Cause.** The busiest sender gets 800 KB of receipts with each block. The session wrote them all before it read again, so the link's delay counted twice.
The link was slow because the generator's host was: round trips within the region reached 400 ms, and BBR's estimate fell to 2.5 Mbit/s. That part remains.

**Fix.** While a write of results is blocked, the session reads on, until 8,192 results are due or the answers to other messages have doubled its output.

**Cost.** A client that never reads can have that many results held for it, within the node's memory limit.

**Test.** `submission_does_not_wait_behind_receipts_that_the_link_has_not_taken`, which hung without the fix.

**A regression of the first fix,** found by a model that reviewed it. A client that kept 3,000 calls outstanding on 4 Mbit/s got no feed block, response or refusal for 30 s, because the
results of its new calls extended the loop that wrote results. The session now reads only during as many results as were due when it began. The longest gap was then 7.4 s, against 4 to 8 on 0.5.0.
`client_that_replaces_each_result_with_a_request_still_gets_its_feed` covers it, and failed without that fix.
