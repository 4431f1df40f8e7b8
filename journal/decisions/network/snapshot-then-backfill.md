# A producer votes from a snapshot, and fetches its history backwards

The [history is now a set of ranges](../storage/history-as-ranges.md), and is fetched upwards.

## The problem

A producer keeps every block, so an emptied one replayed from genesis before it voted. With `f` others dead, the chain halted for that long:
67 s after 14 minutes of peak load. The 21-producer audit [failed for it](../../bugs/fixed/consensus/replay-prolongs-halt.md) on slow machines. A snapshot
replaced the history, so the default had to choose between the two promises.

## Where the old blocks go

None of the rejected designs was built.

| Design | Result |
|---|---|
| A second store that replays or appends from genesis, and is merged at the end | Nothing is readable until the end, the recent blocks that clients ask for come last, and the merge renames thousands of files |
| Ranges with gaps in the readable history | Every search, cursor and peer status would have to know gaps. `first_height` already means "nothing before this is known" to all of them |
| **Packs added directly below the first block** | Kept. The history is always one range, the file `packs` is already the commit point, and a parent id proves each block without execution |

Three things were not obvious:

- **A node that is only far behind has blocks of its own,** which can be the last copy. Packing its log first would take seconds at peak load, before
  the vote. Its files stay where they are, named in the file `detached`, and are joined when the backfill arrives.
- **A snapshot is rarely at a pack's boundary.** Waiting for the packer to finish that range takes up to 64 s, and for ever on a halted chain. The backfill
  writes an incomplete last pack, which the packer replaces.
- **The start now moves both ways.** A lookup checked its coverage after the search, because of pruning. A backfill in between would have turned "not
  found" into `expired`. It checks before and after.

Retired keys can sign any block of their epoch, so the backfill verifies with a copy of the node's producer sets, and only the link to the stored child makes a
block count.

## When to take one

| Rule | Result |
|---|---|
| Always, from some height or lag | Downloads a large state to save a short replay. A node that is 60 s behind at 40,000 a second lacks about 600 MB of blocks, and the ids of one lifetime alone are 384 MB |
| Race the replay against a download | Every returning node would load its peers twice |
| The remaining time alone | A throttled producer would take one whenever it is 17 blocks behind |
| **The measured replay needs over 3 s, and the blocks are over twice the snapshot's estimated size** | Kept. At most three in one catch-up |

The first range used to be 32 blocks, and up to four ranges waited for the ledger, so a snapshot would have waited behind them, and the replay's speed was
unknown until then. While the sizes permit a snapshot, only half a second of replay is queued. That limit does not apply otherwise, because
it would reduce a slow disk to a few blocks for each sync.

## What else grew with the chain

- A peer read the ids of 600 blocks before it sent the manifest: a pass over 12 million transactions at 40,000 a second, against a timeout of 30 s. The
  manifest now needs only their counts.
- `base` kept the snapshot's ids for good on a node that never prunes, and was rewritten with them at each removal of a segment.
- With the snapshot in place after 0.8 s, the simulated halt still grew from 9 to 15 slots. A disk whose last block is over 10 s old surveys its peers for 4 s
  instead of 1 s, in case it is a backup, and an empty disk's last block is the genesis. A lost disk is no witness, and every quorum includes one that
  surveys for itself, so it now takes the short survey.

## Results

`scripts/measure-rejoin emptied` on four producers with 2 cores each, at 4,000 transactions a second. Each figure is one run on a shared machine.

| Chain | Halt before | Halt now | History complete |
|---|---|---|---|
| 800,000 transactions | 12.7 s | 3.9 s | 7.8 s |
| 1,320,000 transactions | Not run | 6.1 s | 7.2 s |

In the longer run, the snapshot was installed 1.6 s after the start. The rejoin gate took the rest: its survey and poll, and the 2 s before it releases a nullify vote.
The audit with 4 producers passed, with 13 snapshots on its producers and standbys. The one with 21 producers was not run with this change.

## What remains

- A producer that writes to an archive still replays, from the archive's latest snapshot if it is empty.
- `storage.archive = true` promised that a node never skips blocks that no peer has. The first version broke that, and its test showed it. Such a producer takes a
  snapshot only after a peer has supplied its next block.
- The first version was ready before its backfill, so emptying nodes one by one could destroy the last copy of old blocks. Readiness now waits for the backfill, and voting does not.
  Requiring `first_height` 0 without exception was rejected: a chain resumed from a snapshot would never be ready. A peer that has the only copy and is unreachable
  from a node that follows the chain is therefore not waited for, as in 0.4.0.
- The simulation takes snapshots, but runs no backfill, which needs a thread.
