# The handover between leaders

All runs use 21 producers on separate machines, the `arcade` workload and a raised block budget, for 18 to 25 s each. The
builds alternated on the same machines. `METERCHAIN_LOG=meterchain_node=debug` logs each stage below.

## Problem

A typical block at 50,000 a second on eight cores, in milliseconds after its block time:

| Last chunk executed | Sealed | Replayed by a quorum | Notarized | Next leader starts | Final |
|---|---|---|---|---|---|
| 10 | 30 | 75 | 90 | 120 | 155 |

The engine grants the next view only after the next leader has synced the parent, which is 6 MB. Its executing thread was
idle from its own replay until then.

## Drafts

The next leader now starts as soon as it has replayed the parent, for at most 100 ms.

| Option | Result |
|---|---|
| Stream the early chunks at once | Not built. If the engine then names another parent, the leader must give up its turn. The rejoin gate would also need one more view, or a restarted leader could reuse a seed whose draws it had shown |
| Withhold them until the view is granted | Chosen. A draft for another parent or slot is dropped unseen |

The same commit with the draft switched off and on:

| Offered | Without: final per second; p50 ms | With |
|---|---|---|
| 72,000, 8 cores | 65,900, 65,900, 66,400; 2,163, 2,103, 2,806 | 72,000 each; 612, 619, 546 |
| 27,000, 2 cores | 26,300, 25,100, 26,400; 554, 960, 739 | 27,000, 25,800, 26,100; 539, 767, 691 |

On two cores it gains nothing measurable. There the fifteenth-fastest voter is the limit: it finishes 60 to 200 ms after the
seal, and a larger block only starts the next leader later.

## A parent timeout that never started

Near capacity, the slowest machine lost its turn again and again, and each time the chain lost two or three slots. Its log
showed a block started 440 ms into the view, despite a parent timeout of 250 ms. The consensus adapter first asked whether the
parent ends the epoch, and that question waited for the parent without a timeout. The late proposal then reached some voters before
their timeout and some after it, so the view lasted until the certification timeout.

A timeout in the adapter would make every leader decline for ever on a network whose ledger tasks all answer slowly. So the
ledger now decides both, and a parent that is ready always wins over the timer. The timeout is 100 ms.

At 25,000 to 30,000 a second on two cores, four of ten runs before the change missed slots, 13 in all. None of eight runs after
it did, at 25,000 and 27,000. The loads differ, so the better evidence is in the traces: declined turns, each followed by a block
in the same slot.

With one producer dead, five throttled and a flood, in alternating 50 s runs, p99 went from 630, 828 and 983 ms (`a90b6c4`, two
missed slots) to 583, 694 and 612 ms (none). That comparison also includes the other changes of this entry and a faster executor.

## One pass to store a block

The block log walked the entries three times: for the length, the encoding and the index. It now does so once, with
prefetching. At 64,000 a second on eight cores, p50 was 609, 451 and 442 ms before and 471, 447 and 436 ms after. The machines
became faster during the series, so the gain is not established.
