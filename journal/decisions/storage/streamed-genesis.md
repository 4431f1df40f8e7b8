# A genesis in bounded memory

## Problem

A node held the genesis file's text, its parsed accounts, a write set and the whole tree: 1.3 GB for each million accounts.

## Options

| Option | Verdict |
|---|---|
| A new file format, or a genesis that names a snapshot | Old files would still need the memory, and there would be two ways to start a chain |
| Parse once, and spool the lists to a temporary file | Every command that needs only the chain id would write a gigabyte |
| Map the file | Faster to parse, but a changed file kills the process, and UTF-16 needs a copy |
| **Read the same JSON in passes, sort the entries on disk, and import them like a snapshot** | Chosen |

JSON fields can come in any order, and the chain id hashes each list after its length. One pass counts, a second computes the chain id, and a third builds the state and
checks the id again. A repeated key shows only in the merge, so a further pass then finds the account or row to name. A devnet writes its lists while it derives them.

## Measurements

Peak resident memory and CPU time, one run each on a loaded machine. The new binary was a test build and the old one a release build, so the times overstate the cost.
Both gave the same chain id and state root for a million accounts.

| Command | Accounts | Before | After |
|---|---|---|---|
| `devnet generate` | 1 million | 638 MiB, 24 s | 40 MiB, 33 s |
| | 10 million | | 42 MiB, 327 s |
| `genesis check`, which builds the state as a node does | 1 million | 1,345 MiB, 5 s | 187 MiB, 19 s |
| | 10 million | | 204 MiB, 176 s |

## Not solved

- A CSV account list is still read whole, by `genesis create`, `account import` and `devnet up --accounts-file`. Its checks for titles, digit groups and sums look at all rows.
- `devnet backfill` and a genesis of protocol version 1 still build their state in memory.
- The passes run on one thread, so a first start takes longer than before.
