# Upgrades that break an index

Superseded by [declared indexes](declared-indexes-and-defaults.md).

## Problem

`contract deploy` compared only types. An index whose function changed, or that returned after a version without it, listed a player twice and in the wrong order. A
field added to an event made subscriptions throw.

## Options

| Option | Problem |
|---|---|
| A rule in the protocol | The ABI parser is part of version 2's validity, and a node cannot tell an index from a table |
| A hash of the index's source text | It misses a change in a function that the index calls, and refuses a renamed variable |
| A marker row that says that an index is complete | A version without the index does not know the marker, so it cannot clear it |
| **Run the new module's function on stored rows, and look up its entries** (chosen) | It samples 200 rows of each table |

The SDK exports each indexed table's function under a name that no transaction can call. A sample cannot see the writes between the check and the activation, so an
index that returns after a gap is refused whatever the sample says. A module of the earlier SDK has no such export, and gets only that rule.

A scan now also skips an entry that does not match its row. An index that was forced through can lack rows until they are written again, but it never repeats or misorders one.

## What remains

A change of the function that affects none of the sampled rows is accepted. Clients that list an index as a table still see stale entries after a forced upgrade.
