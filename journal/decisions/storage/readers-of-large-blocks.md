# Readers of a chain of large blocks

This supersedes the rule in [history-tags](history-tags.md) that a topic which equals the sender has no posting.

## Problem

With blocks of 15,000 entries, everything that reads the chain was slower than the chain. `scripts/measure-readers` times each reader through its interface.

| Reader | Cause | Change |
|---|---|---|
| History by topic | A player's topic was looked up by sender, so a page read up to 4,096 of that player's transactions for the few with an event | The index has those topics too |
| The same, in the newest blocks | The first search decoded and hashed every block without a pack | The packer leaves their tags. Before that, a search decodes only the entries with an event or a sponsor |
| Account totals | Each entry in the log opened two files, and each one in a pack decoded its whole chunk | One open for a segment, and a chunk is decoded only up to the entry |
| Block summary | It decoded the block for two sums | A pack stores each block's charges |
| `export receipts` | One thread parsed and formatted every row twice | Batches of 512 receipts, the spool's frames and Parquet's columns go to all cores |
| `verify` | Signatures, checkpoints and freeing took turns with the replay | Each has its own stage, and the scratch state is stored only for memory |

A pack cached one decoded chunk, and a reader of a whole block asked for it at each entry. Two such readers would replace each other's chunk every time. I found that by
reading, and did not measure it. A reader now holds its chunk.

## The format

The index of tags ended with an empty record. That record now holds the charges, and a non-empty one also says that the index has the senders' topics. A new pack version was
the alternative, but 0.4.0 must read a shared archive during an upgrade, and by its code it ignores that payload and accepts extra postings. No header commits to the record, so it is ignored in
an archived pack. A search there, and in a pack of 0.4.0, still reads the player's transactions. `arcade` takes 105 bytes a transaction with the new postings. A game in which each call has an event with its sender pays 8 more.

## Measurements

One producer and the readers on 8 cores, 2.7 million `arcade` transactions from 100,000 accounts, each build on the history that it wrote. Queries come from four clients, just after a restart, for
players in proportion to their traffic. The machine was compiling on its other cores, at a load average of up to 85. Runs 2 and 3 alternate; run 1 of each build was earlier.
The later build also has the dependency graph, which only `verify` uses.

| | de503a64, three runs | 648c38a1 or an earlier step, three runs |
|---|---|---|
| Topic, p50; p99 in ms | 125; 902, 297; 2,267, 348; 1,108 | 5; 20, 8; 137, 8; 81 |
| The busiest player's topic | 76; 90, 172; 243, 134; 284 | 5; 17, 18; 34, 18; 27 |
| Account history | 7; 39, 22; 67, 26; 69 | 5; 15, 11; 45, 10; 42 |
| Account totals | 111; 808, 275; 1,126, 312; 1,367 | 21; 270, 41; 401, 36; 368 |
| Block summary | 84; 166, 98; 161, 105; 214 | 7; 22, 3; 16, 2; 13 |
| `export receipts` to CSV, thousands a second | 45, 52, 40 | 276, 251, 261 |
| To Parquet | 51, 42, 43 | 145 with serial columns, 253, 229 |
| `verify` | 84; the other two were cut off | 148 without stages, 168, 157 |

A fourth run of the later build had a topic p99 of 27 ms, and exported 285,000 and 236,000 rows a second. One run of `scripts/measure-readers`, without a restart, had a topic p99 of 23 ms under load and 28 ms after it. The CSV files of both builds from one history have equal checksums.

`verify` gained most from the executor: 148,000 before the stages, and 166,000 with them on nearly the same code. A later build reached 193,000 to 236,000 in six runs, and the last one 87,000 to 218,000 in eight, with a median of 162,000. Its CPU time
varied far less, so I suspect the other load, but did not confirm that on a quiet machine.
Verifying signatures on the replay's pool (236, 193), on a second pool (196, 199) or on one of low priority (226, 194) made no difference beyond that noise, so it uses the first.

## What remains

- **`verify` does not reliably reach 220,000 a second.** It uses 25 to 32 µs a transaction and keeps at most 6 cores busy. A block cannot start before its parent's root, because bills depend on the tree's shape.
- **Totals of a rare sender decode one chunk for each transaction,** about 70 µs, and a page has up to 4,096.
- **History by topic passed 50 ms at p99 in two of five runs,** both just after a restart, when the log has no tags yet.
- Only blocks of 15,000 entries were measured.
