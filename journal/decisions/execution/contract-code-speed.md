# Why a battle is slower than native code

## Problem

Contract code is 57% of the time to build and replay `arcade` blocks, and nearly all of it is `battle`. The same source runs about 1.4 times faster as native code.

## Measurements

The lowest time of 600 battles of 2,000 rounds, in ns per round, on a busy AMD EPYC guest without hardware counters. Medians there vary by half, and minimums by about 5%
between quiet moments.

| Variant | ns | Fuel per round |
|---|---|---|
| Native, with overflow checks | 413 | |
| The engine | 580 to 601 | 11,574 |
| Cranelift without its optimizer | 623 to 655 | The same |
| Without hoisting from loops; functions aligned to 64 bytes | 614; 606 | The same |
| The contract at `opt-level=2` | 590 | 11,486 |
| The contract at `opt-level=s`; without unrolling | 682; 715 | 16,262; 16,348 |

## Cause

The hot function has 581 instructions, against 332 natively. Three guesses were wrong. Fuel costs it a subtraction and a branch for each unit's turn, and
`fuel-instrumentation.md` measured 2 to 3%. It has no bounds check. Its search for the nearest enemy has no overflow check. The disassembly shows two other causes:

- **Spills.** A load can trap, so Cranelift keeps all 22 loads of the unrolled search in their order, and moves the arithmetic down to its first use. Most loaded values
  and every partial minimum therefore go through the stack: 114 instructions access it.
- **No integer `abs` or `min` in WebAssembly.** Each of the 22 absolute differences becomes a move, a shift, an exclusive or and a subtraction.

## Decision

Nothing was changed, because no setting helps.

| Option | Why not |
|---|---|
| Rewrite the `abs` idiom while instrumenting | At most 22 of about 290 instructions in a turn, or 3% of replay, for a pattern matcher in the validity path |
| A second code generator, such as LLVM | At most 17% of replay, for a third engine that must agree with the others |
| Rewrite the contract's search | It would make the benchmark easier, not the node faster |

The rest of replay is flat. The largest items are copies, at 4% of a profile, the allocator and the reset of a contract's memory, at 2% each.
