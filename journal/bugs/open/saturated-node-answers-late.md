# A node whose own processors are the limit answers an overload late

Status: open. [The admission control](../../decisions/scheduling/backlog-in-blocks.md) bounds the wait where the producers or the block budget are the limit.

**Found by** models that overloaded nodes with one core. Each row is one run on a busy shared machine.

| The node that gets the load | Offered; final a second | Result |
|---|---|---|
| A lone producer, one call in each HTTP request | 18,000; 16,679 | Nothing refused, and calls took up to 6.3 s |
| The same, with clients that resend | 18,000; 14,375 | Nothing refused, and up to 20 s |
| The same | 30,000; 14,765 | Nothing refused, and 127,000 of 618,000 calls got no answer |
| A follower, over sockets | 40,000; 16,935 | It fell behind and became stale. Calls took up to 16 s, with their retries |

**Cause.** Requests wait unread, so the pool holds under two blocks and sees no overload. The I/O thread has over 40% of the core, mostly for work that a refusal needs too, so answering every request would cost much of the goodput (estimated, not built).
A follower that lags sees the small blocks of its own refusals late, and its windows shrink further.

**Test.** None, because the simulation has no API, and a test of processes would depend on the machine's speed. With the producer on one core:

```sh
meterchain devnet up --dir net --producers 1 --accounts 100000 --worker-threads 1 --detach
meterchain bench --devnet net --rate 30000 --duration 30 --batch-size 1 --resend-after 2
```
