# Reusing contract instances

## Problem

Every call must start from the module's initial state. The first version created a store and an instance per call from
wasmtime's pooling allocator, with memory kept resident. An empty action took 4 µs of a 5.7 µs `roll`, the pool
contended between threads, and each host call spent about 60 ns reading and writing counter globals.

## Roofline

Restoring one 64 KiB page at 32 bytes a cycle takes 2,048 cycles, about 0.6 µs. A `roll` makes about ten host calls.

## Measurements

`cargo bench -p meterchain-vm --bench calls`: µs of thread CPU time on an in-memory host, three alternating runs on a
shared, busy AMD EPYC guest. Each row adds one change to the row above.

| Version | Empty action | `roll` | `roll`, 8 threads | 1,000 host calls | Grow and fill a page |
|---|---|---|---|---|---|
| Pooled instance per call (`493c7fd`) | 3.0, 4.0, 4.1 | 4.4, 5.7, 5.9 | 13.1, 11.9, 12.3 | 61, 91, 77 | 14, 19, 16 |
| Counter passed as an argument (`b007c59`) | 4.1, 3.8, 3.9 | 5.4, 5.0, 4.9 | 8.9, 9.6, 8.3 | 18, 17, 18 | 15, 15, 21 |
| Branch hints (`c672b4c`) | 4.3, 4.1, 2.6 | 5.6, 4.0, 3.4 | 11.2, 9.6, 5.2 | 17, 17, 10 | 16, 16, 15 |
| Instance reused per thread (`1be6cc4`) | 1.1, 1.1, 0.8 | 1.6, 1.7, 1.1 | 1.7, 1.6, 1.4 | 14, 13, 9 | 85, 83, 66 |

The last commit also stopped the benchmark's threads from sharing one reference count, so a small part of its gain on
8 threads belongs to the benchmark.

## Decision

Each thread keeps its instances and overwrites all memory and mutable globals before a call. Validation admits no
instruction that changes a table or a segment, so nothing else can differ from a fresh instance. The isolation test
runs every pair of nine actions, with traps and growth among them. It fails when the memory reset, the global reset or
the growth check is removed. A warm call writes no memory that threads share.

Two cases became slower, and the fuel schedule charges for both:

- Memory cannot shrink, so a call that grows it pays for a new mapping. Keeping the pool for that case was rejected: idle
  instances would hold its slots, and running out of slots is a local fault.
- All initial pages are overwritten, touched or not: 24 µs for 32 pages, against 8 µs in the pool.

Dirty-page tracking could save at most the 0.6 µs of the reset and would need a system call or instrumented stores, so it
was not built.
