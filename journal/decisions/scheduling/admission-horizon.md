# A horizon in place of admission windows: built, and not kept

The code is the commit "Admit the work that blocks will take within a horizon", which the next commit reverts. Three of its tests fail.

## Problem

The [windows](admission-windows.md) refused 0.2 to 3% of the calls after short hiccups [in four regions](../../measurements/four-regions.md), although the chain then drained the backlog.
They also accept any [sudden burst](../../bugs/open/sudden-burst-can-expire.md).

## Design

A queue has room while *the age of its oldest call + its work ÷ its rate* is at most 7.5 blocks. If nothing more is admitted, that bounds every wait in any order of service.

- **Work** is a call's share of a block: its action's mean in final blocks, by the scarcest of fuel, bytes and one core's bills. An unmeasured action counts at its `max_cpu_us`, against its lifetime.
- **The rate** is one whole block until overloaded blocks have left calls, and then a decaying peak of what they took.
- **Age** counts only blocks that took less than was offered, since no refusal shortens a pause.
- The pool's queue admits everybody while it has room. Otherwise the queues of the call's action and of a sender with a backlog decide.

It did not remain one rule. Light senders, held calls and lagging replay each needed a term, and it reached 19 constants, like the windows.

## Results

Two producers and a follower with 2 cores each, 100,000 accounts, `arcade`. Each row is one run. The machine was shared, and the layout's capacity varied from 25,000 to 53,000 a second.
*Windows* is 89b9b43d, so other changes are in the difference. The last three pairs ran side by side with one `bench`. The probe sends 100 a second from uniformly chosen accounts.

| Load | Version | Final per second | Accepted: p99; max, ms | Probe: p99, ms; refused |
|---|---|---|---|---|
| `--capacity 7000`; 15,000 a second over sockets for 30 s | Windows | 6,976 | 4,307; 5,176 | 2,542; 4.9% |
| | Horizon | 9,592 | 3,770; 4,980 | 987; 4.6% |
| 70,000 a second over HTTP for 25 s | Windows | 26,072 | 4,602; **4,796** | 2,000; 28% |
| | Horizon | 26,981 | 8,031; **8,119** | 4,380; 40% |
| The same for 20 s with `--resend-after 2` | Windows | 18,190 | 22,846; 23,006 | |
| | Horizon | 19,887 | 22,804; 22,996 | |
| 20,000 a second, and a producer paused for 2 s | Windows | **None refused** | 3,869; 3,966 | |
| | Horizon | **1.9% refused** | 3,732; 3,859 | |

The table's horizon is the version before the committed one, which also remembers refusals and discounts the block that a pause has interrupted. That one refused nothing in two runs
of the pause, but at 70,000 a second it finalized 30,119 with a p99 of 7.7 s and a longest wait of 11.9 s.

The higher count in the first pair is probably a cheaper mix of actions, because each action has its own queue. The horizon's longest wait there was 5.2 to 6.7 s in four runs of earlier versions.
It fixed the burst's test. After a partition, an earlier version's 50,000 pending calls were final in 2.1 s.

## What the model got wrong

The model passed every scenario, including hiccups of 2 to 5 s, well before a devnet did.

| On the devnet | Consequence | Change |
|---|---|---|
| For about four blocks after a pause, the chain takes no more than is offered | That looks like a capacity equal to the load: 2 to 3% refused | A block counts in proportion to the backlog's growth. It removed the refusals on a quiet machine only |
| A full fuel bucket doubles one block | The peak delayed the first refusal: up to 6.7 s | A decay of 3/4 instead of 7/8: 5.0 s |
| A follower that lags sees no block leave a call | It never measured a rate | Late blocks count as saturated |
| The API's refusal budget sheds whole connections, which empties the pool for a moment | The assumed rate returned, and the pool refilled to over ten real blocks, about every 10 s | The last version remembers a refusal for 8 blocks. Waits stayed long, and two unit tests fail |
| A flood takes the producers' processors, so blocks shrink to a third | It looked like a hiccup, whose small blocks count less | None |

The last row is the real conflict: for two seconds, a hiccup and a flood both show small blocks and a growing pool. The model has a fixed capacity, so it could not show that.

## What to try next

1. Add only the limit for a burst, from the assumed rate, to the windows. It is independent of the rest, but 13 tests of other subjects submit more than it admits.
2. Tell a flood from a hiccup by the offered rate against the *best* recent rate, which a hiccup does not raise and a flood does.
3. With clients that resend, both versions fail alike. Nodes got four repeats for each call, nearly all refused as `overloaded` before admission, so that cost is the API's.
