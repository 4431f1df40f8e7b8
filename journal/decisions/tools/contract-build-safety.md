# Contracts that cannot wrap, and contracts with dependencies

## Problem

Only `contract build` turned overflow checks on, and some crates check only under debug assertions (FAULTS C3). A dependency
that linked `std` collided with the SDK's panic handler. Two generated projects had two copies of the SDK.

## Enforcing the checks

| Option | Verdict |
|---|---|
| `cfg(overflow_checks)` | Not stable |
| Profile settings in the template | A per-package override or a deleted line defeats them silently |
| A probe that links an unknown import when `255 + 1` wraps | Sees only the crate that it is expanded in, and depends on the optimizer |
| A build script that requires the flags in `RUSTFLAGS` | Chosen: flags reach every crate and override every profile |

The template's `.cargo/config.toml` has the flags, so plain Cargo just works. Existing projects carry the old SDK, so
`deploy --module` needs evidence from the module. Panic strings are none, since `core` has some of its own and the optimizer
removes others. The 32 KiB stack is, because only the contract flags set it. The old SDK's plain Cargo build is refused
(tried with the first release's template). A module with dependencies that the old `contract build` made is not detectable.

## Two modes

Debug assertions and `std` cost size and fuel, so a `no_std` contract without dependencies gets neither. Fuel is from
`contract call --simulate`, and does not depend on the machine.

| `arcade` | Before | Without dependencies | With `std` and debug assertions |
|---|---|---|---|
| Module bytes | 27,745 | 27,745 | 42,554 |
| `roll` | 56,969 | 56,969 | 57,370 |
| `transfer` | 70,924 | 70,924 | 71,277 |
| `open_pack` of 0 | 50,934 | 50,934 | 51,379 |

The template grows from 6,217 to 15,719 bytes. I had expected the standard library's precondition checks to cost far more
fuel than these 0.5 to 0.9%; the size is the larger cost.

## One project in another

`[patch]` applies only from the root, so all projects in a build share its SDK. I guessed that a shipped lock file would keep
Cargo off the registry. It does until another project is added, so `contract build` first updates the lock offline.
The dependency's actions would also have been exported by the dependent, and would have run on its rows. The macros now omit
exports and ABI fragments in a project that is not the primary package. Ordinary library crates still contribute theirs.

## Upgrades

Rows outlive their declaration, so `deploy` compares each table with the latest version that declared it, not only with the
active one. It refuses even when a table is empty, because the old code can write a row before the new code is active.
A renamed field looks exactly like a repurposed one, so it needs `--force`. Return values and events are not compared.
