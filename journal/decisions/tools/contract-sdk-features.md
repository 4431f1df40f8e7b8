# Debug messages, composite types, indexes and views in the SDK

A studio could not see why a contract panicked, could not change a row's type, and had to maintain a leaderboard's order by hand.

## Panic messages on two protocol versions

Nearly every Rust contract can panic, so a panic handler that calls `abort_panic` makes every module import a function that version 1
refuses. Options:

| Option | Result |
|---|---|
| Messages only on request | Rejected: the developer learns of the switch after the failure that it would have explained |
| Rename the import at deployment to `set_return_value`, which has the same type | Not built. It works for a panic, but an overflow must log and continue, and the deployed hash would differ from the file's |
| A compiler flag for version 1, which `contract deploy` sets from the chain | Chosen. Only `deploy --module` on version 1 needs a manual step, and its error names it |

The harness sends messages and failed calls in response to a separate request, so a project with an earlier copy of the SDK still runs its tests.

`arcade` is built for version 1. I expected its code to stay identical. It did not: the view checks are removed at link time, but only
after they have changed inlining decisions (1,660 lines of difference in the text form, and 81 without the checks; 27,745 to 27,748 bytes).
The fuel of all 6,034 transactions in its tests is equal before and after, so the checks stayed.

## Types

A variant is a string or `{name, type}` inside the existing `enum` type, not a second kind of enum. Existing documents and fingerprints
are unchanged, and giving a plain enum its first variant with data is an ordinary compatible upgrade. The parser is a hand-written
visitor, because Serde's untagged enums buffer their input again at each level and this parser is part of consensus.

A map is a list of pairs. A type of its own would have given JSON objects, but only for keys with a text form, and every encoder would
have had to sort keys as Rust does. The cost: changing `Vec<(K, V)>` to a map counts as compatible, and a stored list with a repeated key
then fails as `invalid_row`.

A string key escapes 0 and 1 as `1, 1` and `1, 2`. The common escape `0, 255` with a one-byte terminator is not prefix-free: the key of
`"a"` would be a prefix of the key of `"a\0"`, so a scan for one would return the other.

## Indexes and views

An index is a table without values, so the API, proofs and exports needed no change. `set` writes an entry even if it is unchanged. That
costs one write per index, and makes rewriting a row the way to add it to a later index.

A view is an action with a flag, run by the simulation route with the contract's own account as the sender. A separate route would have
duplicated that route's queueing and limits. The SDK, not the engine, refuses effects, so a view needs no protocol rule; a simulation
stores nothing in any case.

## Cost of the messages

For the project that `contract new` writes, messages take the module from 6,219 to 9,752 bytes. A winning `guess` uses 53,673 fuel in both builds.
