# Indexes are declared and built, and appended fields have defaults

## Problem

A trial added a field and an index to 10,000 rows. The field was refused, even as a trailing `Option`. The index needed
`deploy --force`, and its leaderboard named a leader with 89 points while the real one had 286. `--force` also skipped the check of
row types without a word, so an upgrade with both changes made every stored row fail as `invalid_row`.

Behind that, `deploy` [guessed whether an index had changed](index-upgrades.md) by running its function on each stored row and 256
generated ones, in 524 lines. It still [missed changes](../../bugs/fixed/contracts/index-changes-for-unseen-rows.md), and needed a pause that only the operator can give.

## What identifies an index

The contract must know by itself, from the first call after an activation, whether the stored entries are its own.

| Identity | Verdict |
|---|---|
| A version number that the author raises | Forgetting it gives a wrong answer |
| A digest of the closure's text | Misses a change in a function or constant that it uses |
| A digest of the code that it reaches | Tried earlier: an unrelated table changed 93 of 3,008 lines, because addresses move |
| A digest of the module | Never wrong, but each upgrade takes every index offline and bills a pass over it |
| The deployment's slot, from the host | Needs a new protocol version, and rebuilds as often |
| **The text if the closure only selects fields, otherwise the module** (chosen) | Never wrong, and the common index survives upgrades |

A module cannot contain its own digest when it is compiled, so `contract build` writes it over a placeholder, which the
SDK reads with a volatile load. Every command that deploys refuses a module that still has the placeholder. Operators are not
selections, because a row's type can overload them. A row with a `Deref` has none either, since [a review](../../reviews/rows-and-browser-store.md).
A hand-written `Clone`, `Data` or `KeyPart` could at first change the entries unnoticed. Now each trait's flag for the contract's own code is true by
default, and only the SDK's types and derives clear it. The receiver of each `.clone()` is probed at compile time, because the key's type does not
show `class.clone().id`. Refusing every `.clone()` would have rebuilt each index over a `String`.

The earlier entry rejected a progress row because a version without the index cannot clear it. Making every plain write check for
such a row would cost 6,000 fuel, a tenth of a `roll`. But `deploy` knows the history: after such a version it derives another
identity from that version's slot. The same happens after an override that reinterprets the rows.

## The build

Entries keep their keys, so clients and the entries of earlier SDKs are unaffected. A build first removes each entry that
does not match its row, and then adds each missing one. Writes maintain their own entries meanwhile, so one pass suffices. A second key
space for each identity would allow reading the old index during the build, but that is the wrong answer that this change removes.
An empty table needs no build, so a first deployment, a genesis and a test have none.

On a devnet of one producer, a debug build, an upgrade that added a field and an index to 60,000 rows took 7.6 s in all, beside concurrent writes, and
left exactly the expected entries. A function that fails for one row stops the build there, with its panic message.

A write reads each index's progress for about 6,000 fuel, and no longer rewrites an unchanged entry for over 10,000.

## Defaults

A default is explicit, because a silent zero differs from a row's own `Default` and would let any short value decode. It is a constant
that the compiler can write into the ABI, so that the contract, the API and proofs agree. Only the whole row's struct can have them: Borsh has no
lengths, so the end of the value is the only sign that a field is missing. Both declarations are in a section of their own, because the parser
of `meterchain.abi` is a validity rule. No protocol version changes.

## Overrides

Each finding has a kind and a name, and `--allow KIND:NAME` accepts that one. A refusal lists all findings at once; it used to stop
at the first kind. The checks after the activation now run with overrides too.
