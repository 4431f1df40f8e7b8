# Workers start before the graph is complete

This changes [the dependency graph](dependency-graph.md), and how a voter and a leader divide their work.

## Problem

Timers in a producer with 7 cores showed a batch to cost about 2 ms plus 4 µs for each transaction. No worker ran while the committing thread built the graph, which took 0.4 µs a transaction and 0.1 for the tasks.
A voter ended a batch at each of the leader's roots, so its batches averaged about 1,000 entries under overload, and it hashed the top of the tree again for each root.

## Changes

| Change | Before | After |
|---|---|---|
| The committing thread plans 256 transactions, starts the workers, and then plans 128 at a time, just ahead of them. Batches of 600, build | 4.8, 4.5, 5.5 | 3.8, 3.9, 4.1 |
| Replay | 4.4, 4.1, 4.9 | 3.5, 3.8, 3.8 |
| Batches of 3,333, build | 3.3, 4.5, 3.8 | 3.0, 4.1, 3.0 |
| Replay | 3.1, 4.2, 3.4 | 2.8, 3.9, 2.9 |

Cells are µs of wall time from `execution_cost -- arcade 8 BATCH`, alternately on a busy machine. *After* also has the new pool's queues, without placement, so the table does not separate the two.

A node's successors are a list through the later nodes' edges, which one thread extends without a lock. The helpers that predicted locks are gone. Two things that needed the whole graph became estimates:
a worker follows the earliest ready successor instead of the longest path, and the first 256 transactions decide the number of threads. If those are one chain, only they run serially.

The first version published an edge before its task existed, and crashed within a second of the benchmark.

Two further changes were not measured by themselves in their final form:

- **A voter with a backlog replays across the leader's roots,** and starts its own once it is idle, or after 1,024 entries for each thread.
- **A leader hashes up to four times less often early in its slot.** A fourfold limit throughout took the workers from 28.2 to 27.3 µs in one pair of runs. The limit near the seal is unchanged, because that root delays the vote.

## Not built

One graph across batches. At 3,333 transactions, 8 threads already spend 7.1 of their 8 cores, so it could gain an eighth, and a quarter at 600. On a leader, runs of two time samples and two deadlines would be open at once,
and each rule that keeps a player from cancelling a draw would need a new argument.
