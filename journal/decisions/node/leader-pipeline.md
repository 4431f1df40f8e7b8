# The seal, and what limits a leader

> The seal, and what limits a leader. Its routes for chunks are **superseded** by [long-links](../network/long-links.md).

Runs use `arcade` and 21 producers on separate 2-core machines, with the load sent to the producers. They last 12 to 20 s and are single
runs unless stated. Repeats of one build differ by about 10%, so smaller differences mean nothing.

## Roofline

Per transaction, from profiles and scheduler statistics at about 20,000 a second:

| Stage | Measured | Floor | Limit on two cores |
|---|---|---|---|
| A voter's executing thread | 17 µs | 4 to 10 µs of game logic | 53,000 a second at 90% of the slot |
| A leader's executing thread: the same, plus clocks, selection and chunks | 20 to 29 µs | The same | 31,000 to 45,000 |
| The whole process | 33 to 41 µs | 13 µs | 49,000 to 60,000 |
| Receiving, relaying and decoding the stream, with the other mesh traffic | 6 µs | About 1 µs | |
| The committer | 1.5 to 2 µs | | |

The voters were never the limit: they finished 10 to 40 ms after the seal. The chain goes at the speed of one thread of one leader, and
that thread ran for only a third to two thirds of its slot.

## The seal

The leader hashed the whole block after its last transaction. It now hashes on the worker pool beside execution, once more 40 ms before
the seal, and frees the block's tables on a worker.

| At 4,000 a second, the same binary | The leader's header | p50 / p99 ms |
|---|---|---|
| Without the hashing 40 ms before the seal | 17 to 22 ms | 305 / 552 |
| With it | 1 to 4 ms | 294 / 541 |

From the seal, a voter accepts after 2 ms, sees the notarization after 12 and has the block final after 23. Making the earlier roots
synchronous again changed nothing measurable in overload on two cores (20,800 against 19,600 final a second).

## Why the leader's thread stood still

Offered 36,000 a second, the chain finalized 17,000 to 21,000, with the processes at 0.7 core. The trace of a turn showed chunks of one
transaction, 30 to 75 ms apart. There were several causes.

| Cause | Change | Gain by itself |
|---|---|---|
| The thread decoded and queued all forwarded transactions, several times what fits, which also stopped verification ahead | It takes only verified ones while it is busy | 17,600 to 19,600 a second |
| A step that found few transactions doubled the pause, although thousands were being verified | A backlog ends the pause | 7 producers at 24,000 a second: p99 897 and 1,595 ms before, 639 and 638 after |
| Twenty producers each sent it a small message every 3 ms | 25 ms early in a view and under a backlog | 16,200 to 17,300 and 18,200 |
| Up to half of its runs were expired transactions, and it waited for the worker pool to verify | Producers skip expired ones, and two cores verify in place | 14,100 to 16,200, both together |

The last two rows offered 26,000 a second in requests of one transaction with a lifetime of 5 s. The second row's change gained nothing at
36,000 a second: 21,600, 29,300 and 24,700 against 28,500, 28,500 and 26,000.

## Against the previous release

`b1a3053` ran with `--capacity 60000`, alternately on the same machines.

| Offered | Now: final a second | `b1a3053` |
|---|---|---|
| 26,000, one per request | 17,300; 18,200 | 19,900; 18,800; 21,300; 20,100 |
| 20,000, one per request | 18,200, p99 15 s | 19,000, p99 4.9 s |
| 36,000 in batches | 24,100 | 25,200 |

The default no longer stops at 6,100, but the limit is still 5 to 15% below that of a tuned `b1a3053`. The tail is longer in overload,
because the fair order leaves the whole backlog to the busiest senders.

Two observations point to what remains. Blocks grew from about 8,000 to 15,000 or 16,000 transactions as soon as the requests stopped, so
serving single requests takes about half of a leader's turn. And each leader's first turn under load is about a third smaller than its second,
which fits first-touch page faults and cold caches. A longer draft would not help much, since the leader's steps already cover most of its turn.

After a partition of 13 s at 4,000 a second, on 7 producers with two cores each, the backlog was final about 3.5 s after the healing, and
new transactions were under 1 s again after about 2 s.

## Wrong guesses and options not taken

| Guess | Result |
|---|---|
| Flow control holds the leader back | It blocked for 0 to 80 ms of a turn, mostly in the draft. Windows were 140 to 195 ms |
| Huge pages cause the stalls. First-touch faults were 18% of the thread | Without them: 13,600 against 14,100 a second |
| Too much credit, or too much verified ahead | Halving both: 16,300 against 14,600 and 15,400 for the other variants |
| Leaders that decline after a small block | Disabled: 14,600 |
| One relay per chunk instead of two, now that chunks are repaired | 22,100 against 19,600 with batches, 15,400 with single requests. Within the noise, and one slow relay would delay everyone |
| Lowering the other threads' priority, which needs no privilege | 15,400 against 14,100 |
| Raising the executing thread's priority during a turn | 18,900 against about 15,400 before the producers batched, and 17,300 against 18,200 after. Removed |
| Excluding selection from a step's time and from the window, with batches of 384 | 16,700 and 17,800 against 17,300 and 18,200. Removed |
| Encoding and signing chunks on another thread | Not built. Sending takes 10 to 30 ms of a turn, and handing over the receipts would cost about half of that |
| Storing a block while its last chunks are replayed | Not built. Stored blocks are trusted to match their headers, and the next view began within 10 ms of the notarization |
