# Memory for a whole pack of the largest blocks

## Question

Does a node stay within [its documented memory](../../docs/operations/sizing.md#by-load) when every block of a pack has the default `max_block_bytes`?

## Method

The example `write_largest_blocks` wrote 140 blocks of 51 MB of incompressible events. The release build of 58266a48 imported them, which built one pack. That node then served them to an empty follower, which built its own.
Both shared three cores of a busy machine, with their data in tmpfs. A script read each process's anonymous memory every 20 ms. Each figure is from one run.

## Results

| Peak, in MiB | 194 transactions with events of 4 KiB | 4,892 with 512 events of 4 bytes each |
|---|---|---|
| `blocks import` | 332 | 1,062 |
| The node that serves the catch-up | 380 | 785 |
| The follower that catches up | 752 | 2,045 |
| `blocks export`; the node that serves it | 263; 621 | 602; 785 |

No process came near the pack's 6.5 GB. All stayed within the 1.4 GB of a node at 4,000 calls a second, except the follower that caught up on 2.5 million events in each block. It needed the 2 GB that is
documented for 40,000 calls a second, whose blocks are a ninth as large. Its peak was not traced. A producer that builds such blocks, and a machine with more cores, were not measured.
