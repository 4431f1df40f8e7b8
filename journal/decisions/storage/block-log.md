# The block log and its indexes

## Problem

A block must be synced before its finalize vote, and its certificate before it is reported. At 80,000
transactions a second, the indexes by id and by sender may cost about 1 µs per transaction. A restart
must not read a day's 86 GB, and must not mistake corruption for an unfinished write.

## Options

Only the chosen options were built. The others were rejected by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| Indexes | Two inserts per transaction into the LSM store, with compaction, and deletes for pruning | One immutable file per segment, built by a counting sort. The cost is that an idle account's history visits every segment, up to 4,096 per page |
| Checksums | One per block: reading one receipt would read megabytes | One per 4 KiB page |
| Torn or corrupt | Drop everything after the first bad record: one flipped bit silently loses final blocks. A second sync for a commit marker doubles the wait | The synced length in the segment header, made durable by the next sync |
| Candidates | A separate file: every block is written twice | The same log, with a small finalization record |

## Measurements

`measure_history` on an idle Zen 3 EPYC, three runs, 40,000 transactions from distinct senders per
block. The page cache was warm and this disk syncs in well under a millisecond.

| | Runs |
|---|---|
| Encode, checksum, write and index a candidate, CPU per transaction | 0.62, 0.24, 0.24 µs |
| Write index files, in the background, CPU per transaction | 0.10, 0.05, 0.04 µs |
| Finalize a stored candidate, elapsed per block | 289, 273, 297 µs |
| Find a transaction | 35, 36, 36 µs |
| Restart with a nearly full active segment | 234, 232, 254 ms |
| Restart and read all seeds, 172,800 small blocks in 1,350 segments | 92, 87, 86 ms |

## What the tests found

The tests interrupt a scenario with candidates, rotation, a snapshot and pruning at every file
operation, then again during recovery, and lose random unsynced sectors and directory entries.

- Flipping bits showed that reads of sealed segments skipped the file and record headers, and with
  them the format version.
- The first fix made every read check the file header. The writer overwrites the active segment's
  header, so concurrent reads reported false corruption. Only immutable headers are checked now.

## Candidates after a stall

A stall stores a candidate in each view, and a restart loaded them all. Keeping only the latest ones is unsafe, because an
old one can be the notarized parent of the next block. The node now keeps their ids and reads a block when consensus or a
peer asks for it. The log keeps the transaction indexes of the latest 16 and rebuilds an older one at finalization. Disk use
and the restart's scan of the active segment still grow with the length of the stall.
