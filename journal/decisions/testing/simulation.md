# The seeded simulation

## Design

The simulation runs the production node, and the shipped binary must not contain test code.

- **Faults** enter through the runtime: each machine has its own sockets, disk and clocks. Commonware's deterministic
  runtime crashes only the whole process, so its network and storage are replaced, and its scheduler and time are kept.
- **Observations** come from `NodeListener`, metrics and ordinary log events.
- **Byzantine producers** sign votes directly. The first plan was two honest engines with one key, each connected to
  half of the peers. With too few peers such an engine never passes the rejoin gate, so it would never vote twice.

Reproducibility failed twice, both times because Tokio's `watch` channel wakes its receivers in an unseeded random order.
At first every repeated seed differed, and sorting the woken tasks (`wake_queue.rs`) fixed that. Then 3 of 176 repeated
seeds differed, until the simulated links stopped using `watch`.

## 10,000 seeds

Seeds 1 to 10,000 at commit `91246e7` all passed, in 86 CPU-minutes with the dev profile. 588 of them ran twice, with
identical schedules. 200 had 21 producers, and at least 100 of those had 6 Byzantine ones.

| Path | Times | Seeds |
|---|---|---|
| Final block | 272,386 | 10,000 |
| A node abandons a replayed branch of depth 1 | 68,717 | 8,171 |
| The same, depth 2 | 205 | 63 |
| The same, depth 3 | 12 | 3 |
| Rejoin gate opens | 99,647 | 10,000 |
| Gate withholds a vote, retries included | 90,337 | 6,555 |
| Gate releases a nullify vote | 10,140 | 3,406 |
| A released vote conflicts with a lost one | 0 | 0 |
| `cpu_exceeded` receipt | 75,684 | 9,959 |
| `allowance_exceeded` receipt | 2,469 | 1,976 |
| Epoch change | 4,626 | 2,056 |
| Crash during recovery | 18,937 | 2,318 |
| Snapshot installed | 5,236 | 3,088 |
| Rejection under the rarest rule, R9 | 2,859 | 478 |

After the last fault, 9,234 runs recovered within 5 s, 747 within 10 s, 18 within 20 s and one within 40 s.

## What it found

- A node restored from a snapshot in epoch 0 could not restart, because it looked up the genesis block.
- A permanent halt, in one of 5,000 further seeds at `2fe8f7a` (13781). Only a producer that the next epoch removed had the
  boundary's certificate, and the stalled producers probed only each other. They now probe seeds and followers too.
  The one other failure in that batch was the checker's: it did not expect a pruning follower to install a snapshot.
  Seeds 15,001 to 17,500 passed with both fixes, at `5242ca6`.
- A finalize vote for a block that was not on disk, in one of seeds 1 to 10,000 at `ae5ec18` (8212). The block arrived after
  its certificate, so the tree finalized it at once, and the node took final to mean stored. A quorum already had the block.
  The first fix added a message, which changed the schedule, so its pass proved nothing. The kept fix reads the block log's
  height, and the seed follows the same path without the vote. Seeds 1 to 10,000 all passed with it, at `e216098`.
- A follower that was ready one block behind, in one of seeds 1 to 10,000 at `6df6405` (4719). It had to apply a block above its
  peers' heights, but its only peer was behind its own disk. It now also needs a block above its stored height. All 10,000 then passed.
- Two delays at epoch changes, described in `rejoin-gate.md`.

Random faults alone rarely give a deep fork: 7 of the first 3,000 seeds reached depth 2. A branch must be both notarized
and nullified to be abandoned, so one Byzantine voting style withholds its vote until the peer has timed out.

## Planted faults

| Planted fault | Failing seeds of 49 | Also caught by |
|---|---|---|
| No sync of final blocks | 19 | |
| No sync of a block before the finalize vote | 0, then 4 | The power loss at every phase of a view |
| Speculative blocks release pending bills | 45 | The scenario with 50,000 pending |
| A fork switch doubles pending bills | 36 | The same |
| Open rejoin gate | 1 | The power loss at every phase of a view |
| Ready before catching up | 15 | |

The second one passed every test at first. Losing a final block that way needs every copy to vanish within a few
milliseconds. The checker now tests the vote's own promise: after a restart, the block must be on the disk.

The fork switch scenario first sent one burst of 90,000 transactions. After a later change the burst drained sooner, and
the assertion of eight fork switches with 50,000 pending failed. The client now keeps the backlog at 65,000, and the
scenario also requires abandoned blocks that share transactions with their replacements.
