# Compiling contracts without depending on the compiler

## Problem

A valid module of 51 KB, 3,900 nested `if`s around 511 assigned locals, took 29 s and 6 GB to compile. The node aborted, and again at each
start. Separately, 150 contracts with sparse 2 MiB memory images exceeded the cache, and a task that compiled every contract after every
block then used a core for ever and made a restart take 35 s. Both modules are valid under version 1 and may already be stored.

## Options

| Option | Result |
|---|---|
| A better complexity formula, with an interpreter above it | The existing formula was already a fit to known shapes, and this module was the next shape. At 150,000 merged values, one function of 9 KB still takes 1.1 s. A cache miss would also still compile inside a block |
| Winch as a first tier | Not built. It generates trampolines with Cranelift, one for each table entry, so its worst case is not small either |
| A disk cache of machine code | Not built. It helps a restart, but neither the first compilation nor a full cache |
| Interpret first; compile in a child process with limits | Chosen. Its bounds hold by construction, whatever the module |

wasmi was already the second engine of the differential tests. The price is that it is now in the validity path, and that nodes switch
engines at different moments, so any difference between the two is a fork. Every test of the engine therefore runs each call on both and
compares results, fuel, checkpoints and rows. Further tests cover every floating point operation on special values, as constants and as variables,
and functions at the size limits. One run of the differential fuzzer with 15,000 seeds found no difference.

## Measurements

`cargo bench -p meterchain-vm --bench compilation`, one run on an idle 8-core AMD EPYC guest, in ms:

| Module | Bytes | Until it can be interpreted | Compilation |
|---|---|---|---|
| arcade | 27,745 | 2.4 | 62 |
| Merges of 30, 120 and 509 locals at version 2's limit | 22,231; 7,889; 8,678 | 2.7; 1.0; 0.8 | 2,363; 1,048; 1,126 |
| Calls | 459,732 | 38 | 1,693 |
| Floating point conversions | 481,582 | 28 | 3,350 |

The interpreter is about five times slower on arithmetic: 0.87 against 0.16 ns per fuel.

## When to compile

A contract is compiled after 100 interpreted fuel per byte, so compile time follows paid work and an idle chain compiles nothing. A token
bucket of compile time was the first plan; it needs a clock, and 150 deployments would have kept it draining for minutes. Deployments are
compiled ahead in a queue of 16, in which a new one displaces the oldest. That removed the per-block list of all contracts and the leader's
deferral of uncompiled ones. Memory images now keep only the runs that hold data.

The meter is paused while a contract waits for native code. At first that did nothing, because a checkpoint's sample restarted it.

## Address space

An instance reserves 4 GiB so that loads need no check, and a 39-bit kernel has room for about a hundred. With explicit checks, a battle took
94.4 and 94.1 µs against 66.2 and 84.5 in `calls`, and 132, 106 and 104 against 119, 130 and 109 in `execution_cost`: somewhere between nothing and
40% on a noisy host. Both are kept, and the process chooses by the address space that it has.

## What remains

- Preparing a 500 KB module for the interpreter takes up to 38 ms that nobody pays, once for each cache miss.
- Version 2's bound is per function. A module of many functions at the bound can pass the child's 10 s, and then stays interpreted.
- The estimate behind the deployment charge is a quarter of the real time for nested merges.
