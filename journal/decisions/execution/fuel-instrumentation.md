# Counting fuel and stack use

## Problem

All nodes must compute the same fuel and stop recursion at the same depth. Measurements before the design showed that
wasmtime's counter is stale after a trap and that its stack limit differs between builds. Existing instrumenters cost
60% (finite-wasm with inlined charges) to 19 times on a path-finding kernel. The goal was 25%.

## Design

- The counter is a WebAssembly local, checked only at function entries, loop headers and bulk memory instructions.
- A trap loses that local. Storing it before every instruction that can trap would add a store to most segments.
  Instead a trap pays up to the next checkpoint, at most 100,000 fuel too much.
- A frame's stack cost includes its instruction count. Locals plus operand height, the usual measure, does not bound a
  native frame: value numbering can keep thousands of results alive across a call in a function with one local.
  The large frames in `tests/vm/stack.rs` exhaust a 1 MiB native limit and fit in 4 MiB; the real limit is 32 MiB, on a
  dedicated stack. That margin is measured, not proven. Exceeding it would be a local fault, never an outcome.
- `memory.grow` becomes a host call. Otherwise a failed allocation would reach the contract as -1 on one node only.
- All SIMD is refused, not only relaxed SIMD. Compilers do not emit it by default, and it would add over 200
  instructions to price and to compare between engines.

## Overhead

`cargo bench -p meterchain-vm --bench instrumentation` alternates plain and instrumented runs and reports the median
ratio of thread CPU time. The table has three runs per version on a shared, busy AMD EPYC guest. Each row adds one
change to the row above. Fuel totals are the same in all rows.

| Version | Arcade `battle` | Path finding | Sort | Sieve | Recursive search |
|---|---|---|---|---|---|
| Counters in globals around calls (`493c7fd`) | 11, 14, 12% | 25, 29, 24% | 20, 25, 22% | 103, 106, 96% | 79, 71, 75% |
| One packed parameter and result (`b007c59`) | 8, 6, 10% | 27, 22, 31% | -3, -6, 24% | 114, 109, 109% | 42, 53, 52% |
| Checks hinted as not taken (`c672b4c`) | 9, 5, 8% | 31, 25, 29% | 18, 9, 10% | 65, 65, 69% | 35, 40, 39% |
| Charges deferred across panic branches (`1d17b8b`) | 5, 5, 5% | 20, 16, 20% | 15, 20, -5% | 58, 57, 75% | 43, 39, 47% |

The last row used a heavier battle; alternated with it, the previous version gave 3 to 5% on `battle` and 33 to 35% on
the search. So deferral gains 10 points on path finding, nothing on `battle`, and loses 9 on the search, for a reason
not found. The sort's figure follows the machine's load.

At that point the goal was met for the arcade contract, path finding and sorting. It was missed for the sieve, whose loop is six machine
instructions, and for the search, which is nearly all calls. Branch hinting is off by default in wasmtime 48 because
upstream has not fuzzed it; only the instrumenter's hints reach it, and the differential tests run with it on.

## What failed

The sieve's loop still has three register moves and an extra jump. The guess was that the checkpoint call ties the
counter to an argument register. Passing its complement instead left the loop's machine code equivalent (64 and 70%
against 62 and 64%), so it was dropped. The disassembly suggests another cause: Cranelift rewrites `(x - a) - b` to
`x - (a + b)`, which keeps two versions of the counter alive.

## Checks off the fast path

`0472fd8` has three changes that leave every fuel total and checkpoint as it was. Three runs of each variant, all at once, on a Zen 5 guest:

| Variant | Arcade `battle` | Path finding | Sort | Sieve | Recursive search |
|---|---|---|---|---|---|
| None | 3, 4, 4% | 18, 16, 19% | 15, 13, 10% | 70, 63, 72% | 44, 42, 46% |
| A: after a checkpoint, refund the charge and repeat the loop header | 1, 1, 2% | 13, 14, 14% | 15, -2, 9% | 74, 98, 94% | 26, 24, 24% |
| B: the counter goes to and from the checkpoint call through a floating-point register | 3, 3, 3% | 20, 26, 28% | 43, 42, 38% | 41, 31, 37% | 30, 24, 26% |
| C: one branch for fuel and stack at function entry | 4, 5, 5% | 15, 15, 17% | 47, 46, 45% | 75, 71, 65% | 27, 30, 28% |
| A and C | 0, 1, 1% | 16, 17, 17% | 23, 20, 31% | 60, 58, 58% | 26, 26, 18% |
| A, B and C | 0, 1, 1% | 19, 19, 20% | -6, 7, 6% | 21, 24, 22% | 21, 18, 26% |
| A, C and an `f64` parameter for the call (adopted; run one at a time) | 2, 3, 2% | 12, 14, 12% | 21, 6, 15% | 54, 60, 53% | 24, 19, 22% |

Recursion now meets the goal, and the sieve still misses it. In the adopted version the counter costs its loop a subtraction, a test
and an untaken branch, with no register move. The loop's other two moves and one reload belong to the contract's own variables. The
effects do not add up and the sort moves by 30 points without a cause in its loops, so register assignment and code alignment
probably decide as much as the sequences do. B needs sign-bit operations whose only purpose is to defeat the optimizer, and loses 7
points on path finding, so its result on the sieve was not considered worth keeping. Not tried: unrolling short loops under one check.
