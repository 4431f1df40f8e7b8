# Refusing overload with windows

> [A horizon](admission-horizon.md) was built to replace the windows, and was worse where the processors are the limit. [The backlog in blocks](backlog-in-blocks.md) now decides when they start.

## Problem

At twice the capacity, pools filled to 200,000 entries, accepted calls waited for up to a minute, and goodput fell by a third. [Earlier attempts](../../bugs/fixed/scheduling/accepted-calls-expire-in-overload.md)
to predict a call's wait had failed. A pause must not count as overload: 3 s without a block at 40,000 a second leave the same backlog as 3 s at twice the capacity.

## Why a limit at the door is not enough

With Zipf senders at twice the capacity, the fair share is a few calls per block, while the busiest sender offers 14% of a block. Whatever it was allowed to queue before
the first refusal would take minutes. So leaders give overdue calls a third of each batch, oldest first, and windows keep that transient.

## Options

The model in `admission_control/tests.rs` has blocks of 2,000 and 100,000 senders. Waits are in slots, and *light* senders are those from rank 4,000.

| Option | Result |
|---|---|
| Close the door while the oldest call is too old | Not built. The age keeps rising while the door is closed, so the queue empties and blocks idle |
| A window for each late sender, and one for the pool that treats all senders alike | Model: everybody waits 5 to 6. More distinct senders than a block holds have one call each, so no order helps the light ones |
| The pool's window shrinks with a sender's recent admissions `c`, as 1/(1+c) | Model: light senders wait 1.2 on average, and 0.4% are refused |
| The same as 1/(1+c)² (chosen) | Model: 0.7, and 1.3% refused, nearly all of them repeat senders |
| Late calls count in the pool's window only as far as blocks drain them, and only cheap ones | Kept. Otherwise a group with slow calls closes the door for everybody |

The model was wrong in one respect. It broke ties oldest first, but a leader that releases its budget gradually takes the newest. The first devnet run showed it, and the model now runs both orders.

| What starts the pool's window | Accepted calls: p99; max, ms | Light probe: p99, ms |
|---|---|---|
| Most included calls were late | 3,666 expired | 5,389 |
| 64 late senders, and late calls are an eighth of a block | 6,438; 7,773 | 613 |
| The same, and calls are overdue one slot sooner | 7,238; 7,782 | 629 |
| 16 late senders, and cheap late calls are a 32nd of a block (chosen) | 4,998; 5,532 | 659 |

Each row is one run of 12 to 25 s: 2 producers and a follower on 2 cores each, `--capacity 7000`, 100,000 accounts, 15,000 a second over 2,000 sockets. The first row had 20,000 a second over HTTP.
The probe sends 100 a second from uniformly chosen accounts. The chain finalized 7,300 to 7,600 a second in all of them.

## Before and after

One run each on the same three nodes, on a shared machine. *Before* is de503a64, so other changes are in the difference too. A call is *lost* if its client saw no
answer within its lifetime of 20 s. Over HTTP, a batch's answer waits for its slowest call.

| Load | Version | Final per second | Refused; lost | Accepted: p99; max, ms | Probe: p99, ms; refused |
|---|---|---|---|---|---|
| `--capacity 7000`; 15,000 a second over sockets for 30 s | Before | 7,444 | 0; 103,852 | 19,720; 19,941 | 4,499; 0 |
| | After | 7,230 | 226,016; 0 | 4,268; 5,759 | 616; 1.5% |
| Limited by the processors; 90,000 a second over HTTP for 20 s, `--resend-after 2` | Before | 10,117 | 53,543; 1,337,278 | 22,973; 23,041 | 13,272; 5% |
| | After | 20,552 | 350,286; 619,113 | 22,262; 22,996 | 8,214; **45%** |
| The same for 15 s without resends | After | 27,022 | 915,550; 0 | 11,171; 11,642 | 4,378; **23%** |

**Where the processors are the limit, the goal is missed.** We did not measure that layout's capacity, so 90,000 may be over three times it. Without resends, the first
two seconds admitted 149,000 calls, five seconds of work. With them, the nodes got 7.4 million repeats. Light senders are refused more than before, because one `mempool_full` exposes a connection to
the refusal budget, which then sheds its next requests as `overloaded`. A limit on the pool from the replay speed that leaders already measure would bound the onset; it was not built.

## A pause

The first version added missed slots to the wait that counts as late. On 33 machines, the loss of a region cost 13 slots, blocks had only 30% to spare, and the fair order made the busiest senders
wait for up to 20 s, far longer than the pause. 131,000 calls were refused. A window that had shrunk to 8 also needed about 10 s to grow back, at three times per round trip.

Missed slots now explain a backlog *size*, of two blocks each, and three blocks with room for everything end the senders' windows. That version has run only in the model.

## Limits

- The longest wait is at the onset: about 2 s pass before the first refusal, and that backlog drains at a third to three quarters of the capacity. Light senders are refused during those seconds too.
- Calls that bill 1 ms or more start no window for the pool, only for their senders. With a smallest window of 8, a checker's 100 such senders at six nodes waited for up to 50 s.
  It now shrinks to 2 when many senders have one, which took the model's longest wait from 31 slots to at most 8. The checker's run was not repeated.
- The windows come after the account's check, although that costs a refusal a state read, so that an account over its allowance gets the same answer everywhere.
- It adds 19 constants. They were chosen on the model and on one devnet workload.
