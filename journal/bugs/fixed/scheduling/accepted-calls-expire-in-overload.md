# Under overload, the pool accepted calls that expired before a block had room for them

The [overload measurements](../../../decisions/scheduling/mempool-overload.md) found it. At `--capacity 1000`, with 3,000 calls a second for 15 s and a lifetime of 10 s, none was refused and 12,916 of 45,000 expired.

**Cause.** The pool's size does not depend on the rate at which blocks drain it.

**Attempts.** Admission measured how many of the pool's calls each of the last four backlogged blocks had taken, and answered `mempool_full` if the calls ahead would outlast
the lifetime. Both variants were undone. Each row is one run of the case above, with 4 producers:

| Calls ahead | Executed | Refused | Expired |
|---|---|---|---|
| No limit | 31,949 | 0 | 13,051 |
| The whole pool | 24,122 | 13,019 | 7,859 |
| Those before it in the fair order | 31,098 | 3,630 | 10,272 |

Both executed fewer calls, and most expiries remained. With the first, one sender's backlog also got 12 of 20 calls of another player refused in a test of the pool.

**Fix.** [Windows](../../../decisions/scheduling/admission-windows.md) that start when calls are late, together with a share of each block for the
oldest calls. The attempts above had no such share, so the fair order starved what they had admitted. A [sudden burst](../../open/sudden-burst-can-expire.md) can still expire.

**Tests.** `no_accepted_call_expires_in_a_lasting_overload_and_blocks_stay_full`, `twice_the_capacity_keeps_goodput_and_short_waits_and_ends_within_5_s`.
