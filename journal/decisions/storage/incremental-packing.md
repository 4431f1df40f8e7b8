# Packing each block as it arrives

This changes how [packs](history-packs.md) are written, and not what a reader finds in them.

## Problem

One thread waited for 128 blocks and then compressed them at about 5 µs a transaction. That is a limit of 200,000 a second, and at 40,000 a second a burst of
13 s in every minute. It decoded each block whole, with both hashes of every transaction, so a block of 125,000 entries was in memory as objects.

## Design

The writer stays open between calls and takes each block's bytes from the log. One thread decodes 512 KiB of entries without hashes and numbers their
keys. A pool hashes, masks and compresses them, and the first thread writes the chunks in order, so the file does not depend on the number of threads.
The pool has a thread for every four cores, and is absent on four or fewer.

| Option | Verdict |
|---|---|
| A block for each thread | Not built. Each thread would hold a decoded block, and chunks and key numbers cross blocks |
| Moving columns out of the raw bytes, without decoding | Not built. It is a second parser of every transaction and receipt format |
| `SCHED_IDLE` instead of nice 10 | Not built. The packer takes the ABI cache's lock and the file system's journal, so a starved one would hold up the API and the block log's sync |
| **Batches within a block, on a pool** | Kept |

An index is now built by a counting sort into its output, and a large record is synced in steps of 1 MiB.

## Measurements

`arcade` from 100,000 accounts on a machine that was also compiling. Each figure is one run unless it is a range.

| | Before | After |
|---|---|---|
| CPU per packed transaction, 8 cores | 5.2 µs | 4.3 to 5.6 µs in four runs |
| Of that, on the serial thread | All | 1.5 µs |
| Bytes per transaction | | 105.0 |
| Peak memory of a process that opens a log and packs 31 blocks of 125,000 entries | | 241 MB, reached while it opened the log |

**I expected the total to fall to 3 µs, and it did not fall.** The profile is flat: Zstandard has a fifth, copies an eighth, and the rest is Borsh and the allocator.
The gain is that the serial part is under a third. The writer's memory still grows with the pack: 8 bytes for each entry and each tag, 8 more while an index is built, and
each distinct key. By calculation that is about 350 MB for 128 blocks of 125,000 entries from a million accounts.

## A node that is behind

On four-core followers at 40,000 a second, the packer used a tenth of the node's processor time while the node fell seconds behind. Nice 10 does not prevent that. It was deferred
only from a lag of four blocks, and it read that flag once and then finished its backlog. It now stops after the current block whenever a
final block waits for its replay. It continues regardless once two packs are due, which bounds the log. Only a unit test covers this; its effect on such followers is not measured here.
