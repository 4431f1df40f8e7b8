# Packs and the archive

> Packs and the archive. Its trust in a pack's heights is **superseded** by [one-history](one-history.md).

## Problem

A producer stored 109 GB a day at peak and could delete none of it (316 bytes per `arcade` transaction; the target T22 is 160).
The log's segments end wherever a node's file reached 64 MiB, and hold its candidates and certificates, so no two nodes have the same
segments. Every segment also cost a summary in memory and a file open at each start.

## What is compressed

The input was the history that the b1a3053 binary wrote for 560,000 `arcade` transactions at 4,000 a second from 60,000 accounts, with
one producer. It has 235 bytes of log and 32 of index per transaction, which is less than the 316 of the 21-producer network.

| Option | Bytes per transaction, indexes included | Random read |
|---|---|---|
| The log | 267 | One page |
| LZ4 over whole segments (`lz4`) | 145 + 32 = 177 | Megabytes |
| Zstandard over whole segments (`zstd -3`; `--long=26` gained nothing) | 114 + 32 = 146 | A whole segment |
| Zstandard over frames of 64 KiB, keeping the index | 123 + 32 = 155 | One frame |
| **Columns in chunks of 128 entries, a key table, masked draws, 8-byte postings** | **111.7** | One chunk |
| The same with chunks of 64 / 256 / 1,024 entries | 117.5 / 108.6 / 105.8 | |
| Chunks of 256 without masking the draws | 117.4, so the mask gains 8.8 | |

I started with 256 entries. Finding one transaction then took 290 to 390 µs of CPU, against 156 with 128, 135 with 64 and 33 in the log
(`pack_history`, development profile, on a busy machine, so only the ratios count). Three bytes were worth halving that.

The bench's salts ascend, and real clients' are random, which adds about 6 bytes to every compressed row of the table. Plain frames would then miss the
target, and more so with less skewed senders. `a_roll_takes_at_most_160_bytes_even_with_uniform_senders` covers that worst case for packs.

The codec names only the integer fields that it moves into columns, and stores the rest of each entry as Borsh with zeros in their place. A
field that a later protocol adds is kept without a change here. Draws are XORed with their derivation instead of being dropped, so even an invalid
block survives. The writer decodes each chunk again before it is stored, since the log is deleted afterwards.

## On separate machines

Four producers and a follower ran on five 2-core machines with protocol version 2, each with a directory archive on its own disk and a budget of 100 MB.
The load was `arcade` at 4,000 a second through the follower, one transaction per request, from 60,000 accounts.

| | Result |
|---|---|
| The pack of heights 128 to 255 | 25,776,784 bytes for 236,002 transactions: **109.2** each, and the same size on all five nodes |
| Submit to final, p50 / p99, two runs of 70 s | 326 / 668 and 330 / 667 ms. There was no control without packing, so its share is unknown |
| Two further runs, beside another test's chain | All 960,000 executed, with equal roots. Their latencies (p99 1,169 and 927 ms) say nothing about packing |
| A power loss on one producer in the last run | It was ready within 4 s, and later wrote packs of the same sizes as the others |
| After 7 minutes | Every node had pruned two packs, and served the same block 50 from its archive |

On the development machine, a release build's packer used 4 to 6 µs of CPU per transaction, which is 2% of a core at 4,000 a second. Four producers that
shared one directory wrote one copy of the first pack and one first snapshot.

## What is archived

| Option | Why not |
|---|---|
| Each node's own segments, under its name | 21 copies, and a reader needs a listing of all of them |
| Segments of any range, with the uncovered rest uploaded | Races leave overlaps, and every node needs a catalog that grows by 1,350 entries a day |
| **Fixed ranges of 128 heights** | Chosen. The key is a function of the height, a time is found by binary search, and a node keeps one range and one size in memory |

These were compared by reasoning. The price is that a pack's size follows the load: 200 KB when idle, 28 MB at peak. Copies from two nodes differ
only in their certificates, which are the last record, so verification is usually a byte comparison, and falls back to decoding both.

A node stores nothing about the archive. It verifies a pack after its own upload and again just before deleting it, because with a 20 GiB budget
half a day lies between the two. Until the archive has answered, it is assumed to reach genesis: a wrong `expired` or a silently short history is
worse than an error.

`object_store` was the obvious library. Its S3 builder falls back to the instance metadata service and to a public endpoint when a setting is
absent, and it is async while the history's readers are not. `rusty-s3` only signs URLs, and the HTTP client was a dependency already.
`parquet` 60 enables a `hashbrown` feature that rebuilds Wasmtime; 59 does not.

## Wrong guesses

- I first planned to keep one transaction lifetime in the log, so that no restart would read a pack. That is 380 MB at peak, and a run of a few
  minutes would have shown no gain. Restarts now read ids from packs.
- That first read all 600 blocks of a lifetime, where the log had skipped those whose transactions have all expired: five times the work with the
  default lifetime of 60 s. A pack's directory now has each block's last expiry.
- The handle that consensus uses was going to read the archive too. The ledger looks up old headers for peers, so a frozen server would have
  stalled it. Only the API's handle reads the archive, on four threads of its own, and a history page stops where the archive begins.
- A cursor that moved to the start of each searched file differed between a node with segments and one with packs. It now names the next entry.
- The end-to-end test found a gap: a snapshot reaches the archive up to a minute before the pack of its height, so a node that started from it
  failed requests for the blocks just below. An empty node now skips snapshots that are ahead of the archived blocks.
- A frozen S3 server did not delay the test's reads at first, because its small packs were still cached. The test now restarts the node.

## Exports

Parquet cannot be appended to, so both formats are converted at the end from a compressed spool with a progress record. A directory of part files
would have avoided the second pass, but a spreadsheet user wants one file. A table's pinned height lasts ten minutes, which at 1,000 rows a request
bounds a consistent export; reading rows from a snapshot would lift that and is not built.
