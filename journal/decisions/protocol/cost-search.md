# Searching for unbilled work

## Problem

Twice, the prices were fitted to known examples, and the next example was free. Overwriting keys that lie 700 levels deep took other players to 2.4 to 3.1 s,
because hashing happens after the run. Large values wrote 882 MiB for one second of allowance.

## The search

`search_worst_cost` varies 19 properties of a module, its rows and its calls. It builds a block of four calls with the production builder, replays it on a stored state,
writes a checkpoint, and divides the validator's cost by the bills. The first version climbed from an empty action and never left it, because a deep path costs nothing until
several properties change together. Each climb now starts with 50 random scenarios.

The best of up to three climbs of 100 steps with seed 1, on a busy machine. Both columns have the engine of `code-loading.md`.

| Per billed µs | Version 2 | Version 3 | What version 3's worst is |
|---|---|---|---|
| CPU µs, after an equal block | 5,290 | 5.7 | A module that is interpreted at the band's ceiling |
| The same with no page in memory | 4,067 | 7.8 | The same |
| CPU µs with no code in memory (earlier runs) | Not run | 607 | Loading one module, which has no price |
| Bytes written to the state's files | 1,270 | 249 | Small writes that each rewrite a page |
| Pages read | 3.0 | 3.0 | See below |

Version 2's CPU figures come from modules that do not fit in the code cache together. The search does not vary loads that miss the processor's cache, which
`real-time-bounds.md` covers, and 300 steps prove no maximum.

## Prices

| Option for deep paths | Why not |
|---|---|
| By the key's length, which bounds the depth | A 32-byte key can be 290 levels deep, so the price would have to fall on every ordinary key |
| By the depth at the time of the write | It would depend on the order within the block |
| **By the depth in the parent's tree** (chosen) | The lookup counts it anyway, and the first 64 levels are free |

Two corrections followed.

- **The search found 509 page reads for 392 µs, and 1.8 MB written for 552 µs.** Keys that differ only in their last byte were assumed to share a page, but longer keys can lie between
  them. Such a key now pays if its leaf differs from the previous key's. Deciding that by the path's last tested bit was rejected: a new player's 50 items follow another player's
  path, and would all have paid.
- **The first price was a hundred times too high for absent keys.** They follow their zero bits down one existing deep path, which is loaded and hashed once, and each paid for all of it. A key now
  pays only for the nodes that the previous key's path lacks.

`arcade` pays none of the new prices in the test's 800 transactions. Versions 1 and 2 cannot gain a price, so every version also reports an estimate of each write's hashing
and storing to the leader's account.

## What remains

- Removing a large value merges the small pages around it, and the checkpoint reads them: 53 reads for one key. Their 50 rows and the value paid about 30 µs for each of those reads when they were
  written, but a sender can save up many such keys.
- A transaction's first 8 cold keys cost 0.5 µs each and can each rewrite a page, as a `roll` does.
- A player who can choose long keys in a shared table can deepen the path of other players' absent keys, which then need a higher `max_cpu_us`.
