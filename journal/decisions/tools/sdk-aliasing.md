# Two accesses to one row, and two declarations of one name

## Problem

Ordinary code stored wrong rows without an error. A loop over an index that halved each score met the moved entry again, and
left every score 0. An `update` within another of the same row was overwritten, so a transfer to oneself destroyed coins. Two
indexes of one name removed each other's entries. Another project's table read the caller's rows, and its error got the caller's name.

## Scans

| Option | Verdict |
|---|---|
| Abort on a write beside an open scan | Breaks the documented loop that removes what it visits |
| Collect the keys first | 30,000 fuel for every row, so `take(10)` of a large table fails |
| Skip the rows that were visited | Misses a row that another write moves behind the cursor, and a loop that gives rows new keys still never ends |
| **Note whether a key in the remaining range existed, before its first write** (chosen) | The scan sees the keys of its start, at 6,000 fuel for each such write |

A row is still checked against the selection when it is reached, because a loop that pairs waiting players must not meet one that it has
already paired. The price is that a loop no longer sees the rows that it inserts ahead of itself.

The first version reached the open scans through a function pointer. The check of draw paths takes an indirect call to reach every function of that
signature, so each write could have made a valid module fail it. A flag works as well, and the compiler removes it from a contract without scans. With
`BTreeSet` in place of sorted lists, a small indexed contract had 37,670 bytes instead of 33,498; with the SDK of 0.4.0 it has 21,482.

## Everything else that was examined

| Alias | Result |
|---|---|
| A write within the `update` of its row | Aborts as `row_in_use`. No result is right, because the outer closure holds a copy |
| Two `get`s and then two `set`s of one row | Not detected: it cannot be told from an intended overwrite. The guide describes it |
| Two tables of one name | Fails the build. `Table::new` is usable only under `#[table]`, which puts the name in the ABI |
| Two indexes of one name, an index named like a table, in two tables or in none | Fails the build |
| Scanning by an index that has the name of an attached one | Panics; it used to skip rows |
| An index that takes a former table's name, or the reverse | `deploy` refuses it |
| An index's function that reads a row, the time or the sender | Aborts as `impure_index_function`; its old entry could not be found again |
| Another project's table, event or error | Fails the build, through an import that only a module that can reach the use has |
| An action named like a C function, such as `round`, `exp` or `memcmp` | Works. Its export replaced the function, so `f64::round` ran the action. Its symbol now has a capital letter, which `contract build` changes back |
| Events, errors or actions with one name or code | Already failed the build |
| Re-entrant calls | Already refused by the host. A call after a draw starts with fresh memory after the action has returned |

## Cost

Fuel of one call of `arcade`, in a contract test:

| | `roll` | `transfer` | `raid` | `battle`, 10 rounds | `open_pack`, 5 items |
|---|---|---|---|---|---|
| Before | 56,883 | 70,480 | 68,230 | 210,156 | 113,458 |
| After | 56,911 | 70,535 | 68,284 | 210,190 | 113,535 |

`contracts/sdk-tests/tests/model.rs` compares three interleaved scans, writes and builds with a `BTreeMap` under seeded operations.

## The panic hook

It still reads a private struct of `std`, to tell `expect("counter overflow")` from a player's text in a message. Both reach a hook as one formatted
`String`, and the only public interface with the unformatted message is the panic handler, which `std` defines itself. Looking the text up in the
module's data would let a player choose the error code by quoting a constant. So no exact replacement was found.
