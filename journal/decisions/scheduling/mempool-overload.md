# Mempool overload control

> [Admission windows](admission-windows.md) now bound the backlog, and admitted transactions are always exempt from the CPU budget.

## Problem

Rejected transactions are free but use block fuel, and the default block budget is only 1.5 times
the peak load. A flood of overflowing transfers therefore delays paying players without costing its
senders anything. Other floods cost admission CPU instead.

## Options

Only the chosen design was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Count refusals against the named sender | Anyone can name a sender and copy its public key, so this is a way to lock out a player |
| Limit each rejected sender separately | The total grows with the number of accounts and nodes |
| Block a sender after some rejections | A developer who tests an overflow loses the account for a while |
| One record per sender, contract and action | Built first. A relayed transaction is rejected for its allowance whatever its action is, so new action names evaded it |
| One record per sender with up to four actions, and one fuel budget shared by all throttled senders | Chosen. Free work is bounded, and the sender's other actions are unaffected |

For fair selection, ranks stored in the pool (as in fair queueing) need a virtual time, which one
entry that no block can take would hold back for five minutes. The passes are kept in the cursor
instead, and are computed only as far as the caller reads.

Admission's budget is a share of elapsed time, not of thread CPU time, because signatures are
checked on the worker pool, where the admission thread's CPU clock does not see them.

## Measurements

Four producers at `baseline` on one 32-core machine whose load average was 70 to 105 from other
work, one run each. They show behaviour; the latencies are not clean figures.

| Devnet | Load | Result |
|---|---|---|
| `--capacity 1000`, all to `p0` | 600/s | p99 566 ms |
| The same | 600/s and `--flood 20000` | p99 579 ms, nothing refused or lost; 2,879 of 75,000 overflows admitted; `p0` used 239 MB |
| Default capacity | 4,000/s and `--flood 20000` | Nothing refused or lost; p99 904 ms in the first second, 722 ms in the second, then 572 to 631 ms |
| `--capacity 1000`, all to `p0` | 3,000/s for 15 s | 1,064 final per second |
| The same | 12,000/s for 70 s | 1,042 final per second, no missed slot; `p0` used 622 MB; pending bills returned to 0 |

These runs gave throttled senders a tenth of the block fuel. On 21 machines that still let 2,400
overflows a second into blocks, too many for half-core producers, so the share is now 1%. Entries
admitted before the throttle applied drain at up to 2%.

## Limits

- The throttle needs one final block of evidence, which is the first second above. A flood that
  keeps switching to fresh accounts gets that once for each of them.
- The pool's size does not depend on the block budget. In the last run it held more than the
  transactions' lifetime could drain, so 97,766 accepted transactions expired instead of being refused.
- A flood of bad signatures looks like real traffic until it is checked. Beyond the admission budget,
  only the API's per-client limit separates the two.

## Refusals before parsing

A lone 2-core producer lost a fifth or more of its goodput at twice its capacity. Now at most 5,000 transactions a second
are refused individually for lack of room. Beyond that, the connections that caused those refusals have whole requests
refused unparsed (`0542ce8`). Refusing every request while the pool is nearly full was not built, because one sender could
then lock everyone out. Senders that share a connection with a flood are still refused with it.

One producer and one follower on 2-core machines, `transfer` sent to the producer, `--capacity 100000`, alternately:

| Version | Offered | Final per second |
|---|---|---|
| Before this and the changes in `api-cost.md` (`c776582`) | 92,000 for 30 s | 38,200, 30,800, 35,900 |
| After, without the refusal budget | 92,000 for 30 s | 36,200, 37,700, 40,300 |
| After | 92,000 for 30 s | 43,800, 46,300, 47,600 |
| After, near its peak (p99 1.9 to 3.5 s) | 52,000 for 20 s | 52,000, 50,700, 51,900 |

The budget by itself gains 21%. The loss against the peak is still 16, 9 and 8%, so the 10% target is not reliably met,
and in a 10 s sample with full queues it was 25, 25 and 11%. The refused bytes still arrive, through a tunnel that takes a
tenth of these machines, and a deep pool costs cache misses. Over loopback on a faster host, two cores finalized 80,000
of 80,000 offered (p99 3.2 s) and 85,900 of 120,000, in one recorded run each.

We expected a full pool to be the cause of refusals. It was the admission queue, behind the CPU budget. Exempting all
admitted transactions from that budget (`1debf9d`) filled the pool instead and was worse: 30,100 against 34,400 and 40,700
against 43,200 a second. They are now exempt only while the pool is at most a quarter full.

Relayed transactions have no refusal budget, and a follower resends refused ones only every 4 s. With the load split
between both nodes, the producer finalized 48,500 a second, but that slow tail made the run's average 35,300.
