# A gateway that is behind

## Problem

With 500,000 sockets, [4 to 13 of 28 gateways](../../measurements/early-votes-in-four-regions.md) fell behind in every run, and up to 5% of the calls got no answer.
One gateway under `devnet throttle` shows the same. Five causes were found:

1. **Reconnections.** A waiting client leaves a node that does not answer a probe in 150 ms, or whose block is 1.4 s old. Each new socket then costs a handshake, a signature, proofs and searches.
2. **Receipts had a fixed share.** 32 were woken in each pass over the ready tasks, however long a pass took, while input had no limit.
3. **Nothing was refused.**
4. **A socket's status had the age of the applied state,** so clients left a gateway whose receipts, from certified blocks, were on time.
5. **A follower's answer after 4 s was dropped.** If it was a refusal, the socket waited until the expiry. The reconnections had hidden this, because they resend.

## Design

| Question | Rejected | Chosen |
|---|---|---|
| The signal | CPU use, which a shared row raises to 100% harmlessly; the length of each queue | How long a probe waits for the link's thread and an I/O thread |
| When to refuse | One late probe, or the time since the last timely one: both refuse after a mere pause | A level that each late probe raises and each timely one lowers |
| A probe that is still waiting | Counting it when it ends: at 0.2 cores the first call was refused after 6 s | It is late after 100 ms: refusals began after 1 s, in a development build at 0.3 cores |
| The answer on a socket | A lookup first, which costs as much as the call | `refused`, which promises only that this copy was not admitted |
| Where | Every node, whose mempool already refuses, and whose I/O threads share their cores with the replay | Gateways |
| Superseded rows | A snapshot in place of the changes, which costs a proof | A socket is queued once, and gets all missed changes in one write |

## Measurements

A shared virtual machine that was compiling. The gateway has two cores, `bench` two, and one producer and one follower share one. 12,000 sockets each follow a feed, their own row and one shared row,
beside 3,000 calls and 2,500 reads a second, for which the gateway needs 0.65 cores. Calls expire after 15 s. **Each row is one run.**

| Throttled to, cores | Gateway | `bench` | Lost | Refused | Reconnections | Slowest final call, s |
|---|---|---|---|---|---|---|
| Gateway, 0.2 for 10 s | Old | Old | 4,785 | 0 | 46,829 | 19.5 |
| | Old | New | 0 | 0 | 0 | 10.7 |
| | New | Old | 398 | 6,971 | 3,251 | 17.7 |
| | New | New | 0 | 23,445 | 0 | 6.2 |
| Gateway, 0.2 for 30 s | Old | New | 8,972 | 25 | 0 | 18.8 |
| | New | New | 0 | 86,858 | 0 | 5.6 |
| Gateway, 0.3 for 10 s | New | New | 0 | 20,086 | 0 | 3.7 |
| Gateway, 0.45 for 10 s | New | New | 0 | 0 | 0 | 0.7 |
| Follower, 0.05 for 10 s | Old | Old | 2,131 | 478 | 36,766 | 19.0 |
| | New, except for cause 5 | New | 12,321 | 11,428 | 0 | 9.9 |
| | New | New | 0 | 25,467 | 0 | 10.3 |
| Follower, 0.17 for 10 s | Old | Old | 0 | 0 | 484 | 5.5 |
| | New | New | 0 | 0 | 0 | 2.3 |

The new `bench` stays while no other node is current. The TypeScript client cannot know that: it only keeps its longer timeouts while its node is late, which took ten moves on two late nodes from 11 handshakes to 2.
It still leaves a gateway that is slow to answer a probe, so the row with the old `bench` is the nearer one for it. The gateway's changes for causes 2 to 4 were not measured one by one.

At first only a node with a block under 0.9 s old counted as better, and each stay lengthened the timeouts. When a loaded network lost a region, that region's players
stayed until their cut-off followers dismissed them all at once, and some then waited 23 s. A node that is 0.9 s ahead now counts too, and the timeouts stay. That run was not repeated.

At 0.45 cores only the shared row is late, by up to 1.5 s. **Below that, few calls get through:** a third at 0.3 cores, and a few percent at 0.2. Refusing is not cheap enough, since `bench` repeated each read
two to four times, and the level falls to 0 within 0.1 s, which admits a backlog of reads. Under the old gateway a throttle of 10 s cost less, because all calls were still final in the end.

**A burst of reconnections.** 7,000 sockets of a killed gateway move to one that has 7,000, each group with 750 calls a second. The slowest call in three alternating runs, in s:

| | Its own players | Moved players |
|---|---|---|
| Old | 0.60, 0.67, 0.71 | 1.50, 1.53, 2.03 |
| New | 0.59, 0.58, 0.56 | 1.31, 1.33, 1.51 |

## What gained nothing

- **A waking task for each I/O thread.** A profile showed both threads 40% busy while they sent a shared row. In two alternating pairs, its p99 was 257 and 248 ms before, and 236 and 261 after: no difference.
  The compilers on the same cores probably caused the gaps. The change stays because it replaced three loops with one queue. The row costs 14 µs a socket, about half of it in the kernel.
- **Cheaper refusals over HTTP** were profiled and not built. A producer on one core that got 18,000 requests a second finalized 5,951 a second, and 1,907 with clients that resend. Its I/O thread had 36% of the core in both.
  No function of the API had more than 1.2% of the process, and the rest is spread over HTTP/2, headers and allocation. Only 272 calls ended as refused: the requests seem to wait unread, so a cheaper refusal would not reach them.

## Memory

With a feed and three rows, one of them its own, the process had 140 MiB at 2,000 sockets and 245 MiB at 14,000: 9.0 KiB a socket, and 122 MiB that is fixed. The earlier 17 to 21 KiB was probably the total divided by the sockets.
Without the allocator's huge pages (`MIMALLOC_ALLOW_THP=0`) it is 7.7 KiB and 57 MiB, so they explain half of the fixed part. They probably make the partly used heaps of the 128 threads that check keys resident. They stay on.
