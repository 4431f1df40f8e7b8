# Moves and deletions before protocol 5

**Problem.** About 450 fixes had gone in without any restructuring. A design review of 4ac163fe found a cycle of 40 files in the
API, process concerns inside `node`, `consensus` depending on `leader` (and so on Wasmtime) for constants alone, and 553 files
in `journal/`.

## Moves

| Move | Choice |
|---|---|
| `server` | The process, data directory, signals, key files and archive threads. `NodeConfig` stays in `node`, because the simulation configures nodes with it; only reading the file moved |
| `archive` | The object stores, *below* `storage`. The review put it above, with linking and repair, but those are methods of `HistoryStore` that use its catalog and locks, so that would have been a redesign and no move. The `File` trait went to `platform`, with its implementation for real files, which the orphan rule requires |
| Timing table | To `types`, which both `leader` and `consensus` already use |
| Journal | Directories by kind and area. A generated index per directory was planned and dropped: file names already say what an index would, and it would change with every fix |

The fixed bugs were sorted into areas by patterns on their names, so some are in a neighbouring area.

## The S3 client stays

`object_store` 0.14.3 was the candidate for the 372 lines of requests and signing around `rusty-s3`. This is from its source; it was
not built or timed.

- Its client signs with `Utc::now()`, and the field that overrides the date is private. That would bring back
  [a fixed bug](../../bugs/fixed/storage/s3-needs-clock-and-restart.md), in which a wrong clock made the archive unavailable.
- `PutMultipartOptions` has no `PutMode`, so a pack of over 64 MiB could not be created without replacing another writer's.
- It is asynchronous, and the history's readers are not.

## A differential fuzz target for signatures

`fuzz/verify_signatures.rs` compares the portable, AVX2 and IFMA batch verifiers with `ed25519-zebra`. Random bytes are never a
valid signature, so the target builds keys and commitments from known logarithms, points of small order and non-canonical
encodings, and signs with them. 72,131 batches in 241 s, on a processor with IFMA, found no difference. With a planted fault (a
cofactor of 4 in place of 8), it failed after about 400 batches.

## The release build is no faster

A fresh release build took 2,620 CPU-seconds on 4ac163fe. By wall time per unit, the largest were `cranelift-codegen` (154 s), `node` (75), `simulation` (59),
the C code of `aws-lc-sys` (56) and `zstd-sys` (39), `wasmi` (39) and the binary (37). `criterion` (32) and `opentelemetry_sdk` (28) come with
`commonware-runtime`. `default-members` now leaves the simulation out, but c56d99ae
[took 2,623](../../measurements/cost-of-protocol-5-fixes.md#release-build), so that guess was wrong or the new code offsets it. The binary needs 483 of the workspace's
490 packages. Lower optimization levels for packages off the main path were not tried.

## Advisories

Advisories applied to `lru` and `eventsource-stream`. The first was updated, and `sse-stream` replaced the second, which has no
fixed release. With the RustSec database of 2027-01-01, `cargo audit` then reported only three crates that are unmaintained: `chrono`,
`humantime` and `paste`. `scripts/test advisories` is not among the default steps, because it needs GitHub and npm's
advisory endpoint, and the other steps need only package registries.

## Cycles after protocol 5

The work on protocol 5 left 15 import cycles of more than three files, the largest with 18. Eleven were opened by moving a constant, a type or a few functions
below their users, or by passing a function what it reads instead of their owner. `ledger/mod.rs` (741 lines) and `fork_choice/mod.rs` (620) were split by job. Four remain:

| Cycle | Why |
|---|---|
| 11 files around the API's `Context` | A row feed's members hold their `Caller`, which holds the `Context`, which owns the feeds. No move opens that |
| 8 files around the gateway's `Shared` | Each queue is in one file with the task that drains it. Moving the queues out should open it, and was not built |
| 5 and 4 files of the TypeScript client | They close only through `import type` |

No package in the lists of the registries that the tests use has the RustSec database, so `advisories` stays outside the default steps.
