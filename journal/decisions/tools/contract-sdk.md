# A contract SDK that works offline

## Problem

A studio may have no internet, so a scaffolded project cannot fetch a crate. It still needs typed actions, a generated ABI
and tests on the real engine. A call pays for each memory page, so a contract should fit in one.

## Decisions

| Need | Usual solution | Chosen instead |
|---|---|---|
| Attributes and derives | `syn` and `quote` | A dependency-free procedural macro that forwards each item to `macro_rules!`. It cannot parse generics or enums with data |
| ABI | A second, native build that prints it | Each declaration writes its JSON with `const fn` into the custom section, and the linker concatenates the fragments |
| Encoding | The `borsh` crate | One small trait. A property test compares the ABI crate with `borsh`, and contract tests connect the ABI crate with the SDK |
| Allocator | `dlmalloc`, which grows the memory at its first use | Power-of-two free lists in the rest of the first page |
| Overflow from `+` | A generic trap | The panic handler recognizes the compiler's constant "… with overflow" messages and calls `abort_overflow` |
| Tests | Link the engine, or mock the host natively | `TestChain` talks to `meterchain contract harness` over pipes, which runs the node's execution function with a scripted input source |

The overflow detection depends on rustc's wording. If that changed, an overflow would fail the transaction as a trap
instead of rejecting it, and would still never wrap. `contracts/sdk-tests` checks each operator.

`next_below` reduces 64 bits modulo the bound. Rejection sampling would remove a bias below 2^-32, but would make the
fuel depend on the draw. The modulo also lets a test script a result directly.

## What failed

- The first AssemblyScript contract allocated its row key. Its deployment did not take effect, and the version with only
  static memory did: AssemblyScript's allocator is initialized by a start function, which the engine refuses.
- Event names were first the struct's name. A receipt stores them as lowercase names, so the SDK converts to snake case at
  compile time.

## Timings

Single samples with a release binary, on a 32-core machine with a load average near 60.

| Command | Time |
|---|---|
| `contract new` | 0.01 s |
| `contract test`: first run; unchanged | 3.5 s; 0.26 s |
| `contract deploy` of the 6 KB template | 6.3 s, of which 5 s is the activation delay |
| `contract call` | 0.5 s |
| `contract query` of 60,000 rows | 0.8 s |
| `tx replay` from genesis, after 580,000 transactions | 10 s |

`tx replay` is the slowest, and the only one that grows with the chain, because nodes keep no past states. Starting from a
snapshot bounds it by the state size and the blocks since the snapshot. After 200,000 `arcade` transactions, with a
development build and alternating runs, it took 5.8, 4.5 and 4.8 s from genesis, and 0.95, 0.58 and 0.65 s from a
snapshot taken just before the transaction. The output was identical.
