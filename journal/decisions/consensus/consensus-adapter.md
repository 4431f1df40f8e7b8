# How much of Commonware to use, and what its source showed

## Engine without marshal

The node streams blocks in chunks and has its own block log and catch-up. Commonware's marshal would store every block a
second time, and the layers that connect it to an application have no stable format. So the engine sees only block ids,
through a trait of five methods. The marshal variant was not built, so there is no measured comparison.

## Findings

| Assumption | What the source or a test showed | Change |
|---|---|---|
| Timers are monotonic | The Tokio runtime's clock is `SystemTime::now()`, and its rate limiters use it. A step back of an hour would drop every send for an hour (read, not run) | `SteadyContext` replaces the clock |
| Clocks affect only votes | The example handshake refuses a peer that is 5 s ahead or 10 s behind | No practical bound. Ephemeral keys already defeat replay |
| The engine reports view changes | It reports only votes and certificates | The adapter derives the view by the engine's own rule |
| Old messages are ignored | A message of another epoch gets its sender blocked, for hours in the presets | An epoch prefix on each message, and blocks of 200 ms |
| `propose` is called once per view | Only within one process | The gate's limit covers restarts, so a proposal needs no sync of its own |
| A failed dial is free | Dials and inbound connections share one cooldown per peer | A peer without an address is never dialled |

## Journal files on the critical path

The engine creates one file per view, at the view's first vote, and creation syncs two directories and the file. The
leader pays that before it sends its proposal, and each voter before it votes. `journal_files.rs` creates the next file
200 ms after the current one is opened.

Mean time from block time to finality on an idle devnet of 4 producers, with 5 ms added to every sync by a preloaded
library. Old and new ran alternately, 30 blocks each, on a machine that was busy with builds.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Created at the first vote | 106.8 ms | 106.1 ms | 106.5 ms |
| Created ahead | 58.5 ms | 57.0 ms | 61.7 ms |

The gain is in proportion to the disk's sync time. It was not measured without the added delay. Opening the file from the
adapter would have been simpler, but the runtime refuses a second open and the engine panics on that error, so both opens
have to go through one lock in the storage layer.

## Timeouts

A leader timeout of 750 ms, which worked without skew, is too short by calculation: a leader 150 ms fast followed by one
150 ms slow leaves 800 ms between seals. With 850 ms, the simulation misses no slot at ±150 ms of skew, with two of seven
producers dead, or across an epoch change. No sweep over other values was run.
