# Bounding the pages that a draw reads

## Problem

No clock ends an action that has drawn, so its fuel must bound its time. The default draw limit assumed one disk read for each of its 2,500 keys.
A checker [measured 13](../../bugs/fixed/draws/deep-keys-prolong-a-draw.md). The bound may depend neither on the outcome nor on other players' keys,
and ordinary contracts must not become dearer.

## What a key can cost

`deep_key_cost SHAPE KEY_BYTES PATHS` builds hostile trees and looks their keys up from an empty page cache. The time is the measured CPU time
plus 0.2 ms for each read and the bytes at 125 MB/s, the stated minimum disk. One run each on a loaded machine; the page counts are exact.

| Shape | Rows for each path | Pages before | ms | Pages now | ms |
|---|---|---|---|---|---|
| A chain, 32-byte keys | 6 kB | 4.0 | 0.9 | 2.3 | 0.7 |
| 96 bytes | 42 kB | 23.5 | 5.2 | 5.0 | 2.0 |
| 256 bytes | 275 kB | 66.0 | 15.6 | 10.0 | 3.6 |
| The same, forked six times | 4 MB | 67.2 | 14.8 | 12.0 | 3.8 |
| The absent 4-byte prefix of that chain | 275 kB | 66.0 | 15.4 | 1.0 | 0.3 |
| An 8-byte key with a shorter chain beside each level | 3.2 MB | 32.0 | 6.9 | 10.0 | 2.8 |

The old limit therefore bought 2,500 × 15.6 ms, or 39 s, from 700 MB of rows. That is past the view's timeout.

**Wrong guess:** that a key's length bounds its pages by one for each 31 levels. The last two rows refute it. An absent key followed zeros to a leaf at any
depth, and a path entered a new page at every level whose sibling was taller.

## Options

| Option | Verdict |
|---|---|
| A budget for the real path nodes after the draw | One outcome, or another player's keys, could reach it |
| Refuse a write that is too deep | Other players' keys would fail a write after a draw |
| Refuse a draw if the contract's tree is deep | No outcome decides it, but one player with an ordered table could stop a game's draws |
| Fuel by key length for every access | A true price is a page for each level, so every ordinary read would cost 30 times more, and deployed reservations would fall short |
| A better page layout alone | 2,500 × 3.8 ms is still 9.5 s. Even an honest table of a billion rows has more than one cold page on a path |
| A lower default limit | It would have to be 16 times lower, which also refuses ordinary computation |
| An index by key beside the tree | Writes still need the path. Not built |
| **Worst-case pages from the keys alone, with a free amount, and a layout that keeps that worst case small** | Chosen |

## Design

1. **A lookup ends with its key.** A subtree that first branches after the key's end holds only longer keys. An insertion or a scan needs any one key of it,
   and descends to the smaller child, which halves the entries at each step. Versions 3 and 4 charge the path to a leaf, so they walk on for the charge.
2. **An index page counts only its tallest children against the limit of 32,** and holds up to 256 in all. A page level then takes 256 levels of the tree, or at least
   twice the rows. Limits of 128 and 512 came out no better on paper. The format is unchanged. Pages that 0.4.0 wrote keep their shape until they change, but every
   contract with the default limit was deployed later.
3. **Accesses after a draw count pages:** 16 for a path, or one for each level that no earlier key shares. 1,024 are free and each further one costs 12,000 fuel.
   The default limit so buys 147 unrelated paths, or 0.56 s at the worst figure above. A contract with a higher limit or none counts nothing, so no deployed reservation changes its meaning.
4. **A scan over removed rows stops at its result.** It read up to 64 rows ahead, each of which could be at the end of its own path.

16 is not a proof. Each further page on a path doubles the rows or the writes that the path needs, so a deployer with gigabytes can pass it for a few paths. The
distance to the view's timeout is a factor of 17 for leader and voters together.

The cost: an action under the default limit reaches 147 unrelated keys after its draw instead of 2,500. It can still read any number before the draw.
