# A history is a set of ranges

## The problem

[0.5.0](../network/snapshot-then-backfill.md) kept the readable history as one range, and hid a node's earlier blocks until a backfill reached them from above. That assumed that every gap
can be closed. After a recovery from a snapshot, or when peers prune, it cannot, and four ways to lose blocks followed from it.

## Options

| Design | Result |
|---|---|
| A node with blocks of its own never takes a snapshot, as in 0.4.0 | Not built. A far-behind producer would halt a bare quorum for its whole replay again, and the blocks that 0.5.0 has hidden would stay hidden |
| A second store for each earlier range | Not built. Repair, upload, pruning and search would each exist twice |
| Gaps within `first_height..=final_height` | Not built. Every client and 0.5.0's peers take that range to be complete |
| **Ranges of packs below `first_height`, in the same catalog** | Kept. `first_height` means what it did, so every proof of absence is unchanged, and a read by height only finds more |

## Details

- Two ranges can share the heights of one pack. Their ends differ, so a pack that ends early has its last height in its name.
- Adding blocks and joining ranges are separate steps. An insertion never reads an existing pack, so a damaged one does not stop the backfill, and the new neighbour gives its repair the id that it needs.
- The file `detached` keeps its format. Packs and logs now have entries of their own.
- A handshake has room for one range, and 0.5.0 refuses a longer one. A new request asks for the others, and a peer of 0.5.0 answers it by closing that connection.
- Fetching upwards gives up the proof by the stored child until the gap closes. A certificate of the block's epoch counts instead, as in a catch-up. If the link then fails, the
  lower pack is renamed and fetched again.
- A node can install a snapshot of another branch if a recovery of 0.4.0 or earlier has abandoned its blocks. The snapshot's seeds reveal that for a day, and those blocks are not served.
- A first version of the lookup by id stepped through the archive in whole packs. After a local pack that ends early, it would have skipped the rest of those heights and answered `expired`.
