# A follower at 0.4 of a core falls behind at 4,000 calls a second

Status: mostly fixed. It recovers after the load, but often misses the target of two blocks.

**Found by** a model that measured networks.

**Symptom.** With 21 producers and a fifth of the calls long battles, a follower under `devnet throttle --cores 0.4` lost a block a second, also
after the load had ended. That of 0.4.0 kept up.

**Causes.** Profiles of both releases showed them, so no bisection was run.

1. The throttle stops and continues every thread, and the node pays for that out of its share. 0.5.0 sized the API's and the packer's pools by the machine's 32 cores, so the follower had 46
   threads against 20. Once it was behind it was always throttled, and 32% of its samples were in the kernel.
2. It packs from its first block, for 10 of 142 ms a block. 0.4.0 packs the same blocks in one burst after 64 s, and falls behind then.
3. It deferred packing only when a relayed range or a handshake showed a later block, or at a lag of four.

**Changes.** A devnet node's pools follow `worker_threads`, and so does any node's packer if that is set. The ledger defers packing as soon as a certified block waits.

**Measurements.** The highest lag in blocks of each run, sampled every 5 s through 70 s of load, on a quiet 32-core virtual machine. Each row alternated
with the build in the last column, on a machine of its own.

| Build | Highest lag | Median within 2 | Beside it |
|---|---|---|---|
| Change 1 alone (387551d4) | 13, 2, 2 | 2 of 3 | 0.5.0: 96, 88, 89, and still growing after the load |
| The same with later fixes (c805720b) | 15, 15, 23 | 0 of 3 | 0.4.0: 12, 5, 6; median within 2 in all |
| With the earlier deferral (2ea02923) | 10, 1, 5 | 1 of 3 | 0.4.0: 6, 5, 10; median within 2 in all |
| With [the cheaper calls](../../decisions/node/seal-to-vote.md) (cb9a10a5) | 14, 2, 4 | 1 of 3 | 736d939f: 4, 6, 1; median within 2 in 2 of 3 |

Every run of the changed builds was current 10 s after the load. The whole network uses about 8% more processor time than on 0.4.0.

**The cheaper calls did not help.** Their gains are mostly those of many cores and large blocks. Beside four producers on another machine, one run each, the follower needed 75 µs for each call of the 100 that it has.
It stayed within one block at 0.3 of a core. At 0.24 it replayed 1.64 blocks a second, so falling behind does not raise its cost. One of seven producers at 0.4 of a core stayed within one block too, at 79 µs.
So the lag depends on how fast a core is while 24 other nodes replay the same chunks; that is inferred, since the runs with 21 producers were not profiled.

**What is left to try.** Of the 75 µs, contract code has 36, the rest of execution 10, the state root 8, signatures 6, the stream 6 and checkpoints 2. Most of the rest is threads that wake only for the throttle's signals.
A node that is behind could verify several chunks as one batch, for about 2 µs, and fewer threads could sleep.

**Cost.** A devnet node's API has half of its `worker_threads`, instead of half of the machine's cores.

**Tests.** `node_starts_threads_only_for_its_share_of_the_machine` failed without the first change. Without the second, the scenario of
`follower_that_replays_too_slowly_defers_its_packing` packed in 7 samples while behind, which the test forbids. The rest depends on the machine's speed, so it has no test.
