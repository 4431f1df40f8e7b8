# The state tree and its storage

> The hashed tree of protocol version 1, in fjall. **Superseded** by [ordered-state](ordered-state.md) and [page-log](page-log.md).

Superseded by `ordered-state.md` and `page-log.md`.

## Problem

The root must depend on the contents alone, is computed between the seal and the vote, and covers a
state that outgrows memory. Several speculative states exist at once, and readers hold old ones.
Measurements before the design ruled out the libraries: QMDB's root depends on the operation history,
and nomt and jmt took 82 and 188 ms for 6,000 updates.

## Design

| Choice | Alternative, not built | Why |
|---|---|---|
| Values live in the tree's buckets; a separate index holds only keys | Rows in the store, hashes in the tree | The read before a write loads the page that the root needs, off the seal path. Every value is checked against the root when loaded. The cost is one tree lookup per scanned row |
| An inner node exists only where hashes split, and commits to its bit | A sparse tree with empty placeholders | Exactly n − 1 inner nodes, and absence needs no second leaf |
| Copy-on-write pages | Overlays on one mutable tree | A state is a value, so forks and readers need no coordination |
| The page layout depends on the contents alone | Split on growth and never merge | A page evicted after a later checkpoint is valid for an older state too. The property test compares the stored bytes with those of a fresh build |

## Tuning

`state_cost 60000 0 2000 1`: 2,000 `arcade` transactions a block. We expected hashing to dominate. It was
5 to 10% of the profile; the rest was the allocator and cache misses. Each row compares binaries that ran
side by side on a busy machine, so only the ratios mean much.

| Change, by itself | `apply`, µs per transaction | All CPU | Runs |
|---|---|---|---|
| glibc malloc to mimalloc | 9.3 → 7.3 | 24.8 → 17.3 | 1 |
| Read the children's reference counts before cloning them | 7.3 → 7.4 | 17.3 → 17.6 | 1 |
| That, and one allocation per bucket instead of four | 6.2–6.7 → 6.0–6.7 | 14.3–15.2 → 13.0–14.5 | 3 |
| Compare hashes as integers | 6.0–6.7 → 6.1–6.6 | no change | 3 |
| Read the pages of up to 100 updates ahead | 6.1–6.6 → 5.0–5.7 | 13.6–14.4 → 12.0–13.8 | 3 |

On an idle machine, with mimalloc and before the other changes, three runs each:

| Variant | All CPU at 120,000 entries | At 12 million |
|---|---|---|
| Buckets of 24 entries, a checkpoint every 20 blocks | 11.4, 11.5, 15.3 | 66, 71, 71 |
| A checkpoint every 10 blocks | 14.2, 14.3, 16.6 | |
| Buckets of 64 entries | 9.6, 10.0, 10.1 | 68, 75, 84 |

Buckets of 64 were not adopted. They made `apply` no faster (10.4–11.0 against 9.5–12.0 ms a block), and
a cold read hashes the whole bucket. A second thread did not shorten `apply` at this block size.

`state_cost 60000 0 15000 2 16`, three alternating runs on each of four 2-core machines. Hashing was a third
of the workers' time. The figures are each machine's median `apply`, in milliseconds a block.

| Change, by itself | Before | After |
|---|---|---|
| Reuse the buffers that build a bucket | 33.2, 42.1, 32.5, 32.4 | 35.2, 42.3, 32.2, 31.7 |
| Constant SHA-256 padding for leaves and inner nodes | 35.2, 42.3, 32.2, 31.7 | 32.0, 40.3, 29.7, 29.1 |

The first change is within the noise of these medians. It was faster in 9 of the 12 pairs, by 3% on average.

Not solved: a branch has 16 children, so the mean bucket swings between 2 and 24 entries as the state
grows. Both 60,000 and 1,000,000 accounts fall at the small end, where pages cost most per entry.

## What fjall 3.1 needed

All were found by reading its source, except the last, which the fault audit found.

| Behaviour | Handling |
|---|---|
| A database whose creation was interrupted never opens | Create it under another name, and rename |
| Recovery silently skips the rest of a damaged journal file, which could drop keys from the index | Each checkpoint replaces a marker in both columns; a leftover marker is a fault |
| `clear` is journaled, and its replay deletes tables that were ingested later | Delete the keyspace instead |
| With several workers, the first one spins while compactions are queued | One worker |
| A held snapshot keeps all later memtables and files | Each `apply` moves to the newest checkpoint |
| A missing or truncated file of its own is an I/O error | Classified as corruption; the node rebuilds the state |
