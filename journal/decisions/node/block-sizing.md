# Sizing blocks without a capacity setting

> Sizing blocks without a capacity setting. Its flow window is **superseded** by [capacity-estimate](capacity-estimate.md).

## Problem

The default budget stopped the chain at 6,100 transactions a second while its producers were three quarters idle, so a burst left a
backlog for a minute. A higher `--capacity` moved the failure: fast leaders then filled blocks that a slow quorum could not replay
before the timeout, and every later leader did the same (`slow-quorum.md`).

## Options

| Option | Result |
|---|---|
| Shrink after each abandoned block | Rejected earlier: six faulty leaders could hold every block at the minimum |
| Infer the quorum's speed from the time to notarization, with a maximum filter | Not built. At light load it only shows the offered rate, so a fivefold burst would take three slots of doubling |
| Voters report their time per unit of fuel | Not built. A throttled machine is fast at light load, fuel says little about time, and no link is measured |
| A deep bucket (`35d85cd`): the old refill of 6,000 a second, and two minutes of it in the bucket | Built. See below |
| Flow control (`726a20b`): voters acknowledge chunks, and the leader keeps a window | Built and chosen |

The window is in the leader's own execution time, which weighs heavy calls and cold keys without a model. It follows Little's law, as
in FAST TCP: if work `F` was outstanding and a quorum acknowledged it after `d`, then `F × target / d` would have met the target. Only
the quorum's position counts, so six producers cannot shrink blocks.

## Comparison

`arcade`, batches sent to producers. The first two rows are single runs on 21 separate 2-core machines. The third is three pairs of
simultaneous runs on one busy 32-core machine, so only its ratios mean anything.

| Case | Deep bucket | Flow control |
|---|---|---|
| Equal machines, 20,000 a second for 30 s: p99; missed slots | 1,169 ms; 0 | 2,139 ms; 0 |
| 7 of 21 at 0.3 core, 14,000 a second for 14 s: missed slots; final a second | 22; 4,789 | 6; 5,692 |
| 3 of 7 at 0.15 core, 10,000 a second for 10 s: missed slots | 39, 44, 41 | 10, 8, 4 |
| The same: final a second | 920, 76, 372 | 2,368, 2,350, 2,998 |

With a slow quorum the bucket is the old failure again. It also falls back to 6,000 a second once it is empty, so its refill is still a
setting to tune.

The first row looks like a cost of flow control, but both designs were at the leader's limit there (`leader-pipeline.md`), where the
same binary gave 1,213 and 6,707 ms in two runs. Under overload the logged windows were 140 to 195 ms and the quorum was 10 to 40 ms
behind, so the window seldom bound. It did cost a leader up to 80 ms of its first turn.

Slots are still missed with a slow quorum. The slow producers lead a third of the views, and their own turns were not examined.

## Details that the design needed

- **The round trip needs its own probe.** Taking the least acknowledgment delay as the base includes one chunk's replay. With a slow
  quorum that raises the target, then the chunk size, then the target again.
- **A window may grow only if it was used,** to at most twice the outstanding work. Otherwise light load on throttled machines would
  open it completely before a burst. An unused window returns halfway to its initial size at each turn, which also repairs the
  collapse after one stalled relay.
- **The initial window is a quarter of the target.** In the unit tests' model that costs an equal quorum under 5% of its first block,
  and a quorum 16 times slower still ends within 130 ms of the seal. Over a round trip of 160 ms it takes several turns to open.
- **Voters that never answered a probe count as fast.** The previous release sends no acknowledgments, and a rolling restart must not
  shrink blocks.
- **Disks are reported, not inferred.** A sync comes after the last acknowledgment, so each producer measures its own and sends the limit
  with its probe reply. The limit on written keys was a fraction of the block budget, which a generous budget would have removed. It now
  follows the checkpoint backlog. Neither limit has been measured on a capped disk.

## What remains

Six faulty producers can acknowledge at once and then not vote. If the other fifteen include a slow one, blocks are then too large for
it in a burst. Followers send no acknowledgments, so one that is slower than the quorum lags until the burst ends.
