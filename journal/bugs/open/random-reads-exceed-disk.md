# Calls that need more reads than the disk can do can expire, and get other players refused

Status: open in part. Within the disk's capacity, and in a leader's order beyond it, [cold calls delay only their senders](../fixed/scheduling/drop-collapses-the-chain.md).

The [page log's measurements](../../decisions/storage/page-log.md) found it: p99 was 4 s for all players, and 28% expired with a cold cache. What remains was seen
[on a simulated disk](../../decisions/scheduling/cold-calls.md), with two and a half times the calls that the chain executed:

- The pool's window refused three quarters of the regular players' calls, although they needed no read.
- Calls that the pool has accepted before its window starts can expire.
- The cold calls evict other players' pages from a small cache.

**Cause.** The pool's window counts transactions, whatever they wait for, and gives busy senders the least of it. Thousands of cold senders each look quiet. A voter also overlaps its reads only in part, so a third of the disk stayed unused.

**Attempts.** The [limit on admission by the rate of inclusion](../fixed/scheduling/accepted-calls-expire-in-overload.md) ran against a simulated disk of 3,000 IOPS, whose cache was emptied
for each block. Of 60,000 calls of 90 senders with a lifetime of 4 s, it refused 35,797, and 14,434 still expired against 51,078. It executed 9,789 against 8,942.
It was undone, because it executed fewer calls in an ordinary overload. Exempting the actions that are not overdue from the window was rejected on paper: a flood of such an action would get in again and again.

**Tests.** `known_issue_overload_of_the_disk_refuses_only_calls_that_need_it` and `known_issue_pool_accepts_no_more_reads_than_the_disk_can_do_before_the_expiry`, on a simulated disk.
