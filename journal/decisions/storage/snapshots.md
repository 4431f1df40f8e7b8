# Snapshots

## Problem

An empty node should serve within 60 s with 1M accounts and 10M rows, trusting only the genesis file.
Backups, state dumps and comparing two nodes need the same thing: one final state in verifiable parts.

## Design

A part is a subtree, in the bucket encoding. The manifest's hashes combine to the state root, so each part
is verified alone and a wrong one identifies its sender. Pages arrive in storage order and are ingested
without a journal. `state diff` compares two manifests, so it needs no protocol of its own.

| When to take one | Decision |
|---|---|
| Periodically | Not built: 1,000 nodes would copy their states for nobody |
| On demand, served from a held state | Not built: fjall would keep all later writes for as long as the slowest download |
| On demand, into a file | Chosen. The requester waits for the copy |

Installing touches two stores. The state is staged in a second set of columns, replacing the history is the
commit point, and a restart completes the switch. A test crashes at every file operation in between.

## What went wrong

Single runs on a busy machine, with 12 million entries unless stated.

| Finding | Change |
|---|---|
| The first sync took 51 s: 9 s genesis, 14 s export, 27 s import. The follower then spent a third of its CPU time compacting 12 runs of keys | Sort each part's keys and merge them into runs of 192 MiB. An offline import went from 30.9 to 20.5 CPU-seconds |
| Memory peaked at 2.0 GiB while building and checkpointing a genesis of 1M accounts | A large genesis takes the import path |
| A pause after each snapshot limited their CPU use. Two nodes with unequal pauses never met at one height, and `state diff` failed after 7 minutes | A budget that refuses instead of delaying |
| A snapshot was reused for 120 blocks after its height, so one that took over a minute to write was never served (found by reading) | The age counts from its completion |
| With 1M accounts and no items, `state diff` took 23–27 s at a load of 128 on 32 cores: the export made a point read for each of the many small pages | One range read per part. It then took 2.9–3.2 s, but at a load under 20, so the gain by itself is unknown |
| A restored node answered `refused` to a duplicate that its duplicate set proves final | It answers `final`, without the receipt |

## Result

`scripts/measure-large-state --runs 3`, with four producers and a follower on two cores each of one idle
machine: the empty follower served after 32.4, 30.9 and 35.4 s, and peaked at 1,179 MiB.

The producers peaked at 2,484–2,830 MiB, against 1,076 MiB once restarted. They had minted 35,000 rows a
second, and changed pages cannot be evicted before a checkpoint. A checkpoint now also follows 50,000 new
entries. In one two-minute pair at that rate the peak fell from 2,358 to 1,618 MiB. The newer build, which had
other changes too, executed 82,069 of the 84,000 packs; the cause of that shortfall is not known.

Not solved: while a snapshot is being written, the node keeps its later checkpoints in memory. That
grows with the size of the state, and has not been measured beyond 12 million entries.

## Overlapping the stages

On separate 2-core machines at 4,000 transactions a second, a sync took 62 s: 12 s of genesis, 12 s waiting for
the export, 25 s of import and 13 s of replay. One core was idle on average.

| Change | Seconds to serving |
|---|---|
| The peer sends the manifest first and serves each part once it is written | 48, 44, 47 |
| Alternately, the follower also writes sorted runs on other threads, and has the faster hashing and executor | 37, 36 (the third run was interrupted) |

The second change shortened the import from 24–25 to 18–19 s. One earlier run took 57 s, because it was given a
snapshot that was 46 s old and replayed 5 to 7 blocks a second. A new snapshot now costs its requester no time, so an old
one is reused only when the peer is busy. A request for a given height is still answered after the writing:
`state diff` asks again at once if the heights differ, and a busy writer would miss that height.
