# Under overload, the pool accepts calls that expire before a block has room for them

Status: open.

The [overload measurements](../../decisions/scheduling/mempool-overload.md) found it. At `--capacity 1000`, with 3,000 calls a second for 15 s and a lifetime of 10 s, none was refused and 12,916 of 45,000 expired.

**Cause.** The pool's size does not depend on the rate at which blocks drain it.

**Attempts.** Admission measured how many of the pool's calls each of the last four backlogged blocks had taken, and answered `mempool_full` if the calls ahead would outlast
the lifetime. Both variants were undone. Each row is one run of the case above, with 4 producers:

| Calls ahead | Executed | Refused | Expired |
|---|---|---|---|
| No limit | 31,949 | 0 | 13,051 |
| The whole pool | 24,122 | 13,019 | 7,859 |
| Those before it in the fair order | 31,098 | 3,630 | 10,272 |

Both executed fewer calls, and most expiries remained. With the first, one sender's backlog also got 12 of 20 calls of another player refused in a test of the pool.

**Why no complete fix is possible.** Two runs can be the same up to an admission, and differ afterwards: in one the chain is idle, and in the other, senders who have
used less fill every block until the expiry, through other nodes. The node gives one answer for both, so it either refuses a call on an idle chain or accepts one that expires. Only an
order by arrival across all nodes would avoid that, and it lets one sender's backlog delay every player. An expired call is not charged, and a shorter lifetime gets the answer sooner.

**Test.** `known_issue_pool_accepts_no_more_than_blocks_can_hold_before_the_expiry`.
