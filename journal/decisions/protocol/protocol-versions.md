# Running two protocol versions

## Problem

The first release had one version number and no code that depended on it. Version 2 changes bills, receipts, system actions, the engine
and the state root, while a version 1 block must replay to the same root, and old and new binaries must run side by side until the switch.

## One value per block

`Rules` is a constant for each version, resolved from the epoch when a block is opened. A difference is a field, so a reader of the two
constants sees every difference, and no other code compares version numbers. The alternative, `if version >= 2` at each place, was not
built: the places are in five crates, and a missed one is a fork.

## Formats

| Option | Why not, or why |
|---|---|
| A second type for each format, chosen by the block's version | Decoders would need the version: transactions are decoded in the mempool, receipts in the block log, accounts in proofs |
| Rewrite every account at the switch | A pause that grows with the accounts, and a second migration of the root |
| **An extension that is encoded only when it is not empty** (chosen) | One Rust type, no migration, and no version as an argument. A value that uses nothing new keeps its bytes, so every golden file of version 1 passed unchanged |

The price is one decoding rule: an empty extension is an error, or one transaction would have two ids. A receipt had no version byte, but
starts with the tag of an `Option`, whose values 2 and 3 were free. The contract record's extension is a trailing byte, which the reader
that decodes only the end of that record has to skip; that was easy to miss.

`Parameters` did not change. It has no tag and is hashed into the chain id, block ids and `schedule_epoch`, and the released binary must
decode the very action that schedules version 2. Prices are therefore constants of the rules, and the key limit derives from
`fuel_per_slot`. An operator cannot tune a price without a new version. We accepted that over a second parameter record.

## Traps that were real

- A new system action must stay `unknown_action` in version 1, so decoding takes the rules. The API still decodes all of them.
- A version 2 transaction on a version 1 chain must be refused at admission. An old node cannot decode it, and so would drop a whole batch.
- The smallest valid parameters allow a `max_cpu_us` of 2, below the byte charge of any transaction, so the operator could never have
  corrected them. System actions therefore get 4 more seconds of limit; none of them loops. The same allowance lets the largest module pay
  for its compilation, which an earlier entry ([fuel](fuel-schedule.md)) had found impossible within 200 ms.

## Stale epoch changes

`change_epoch` carries a hash of what it was derived from. The epoch number would be simpler, but misses a change that is scheduled and not
yet active. A staleness rule for the old `schedule_epoch`, from its expiry slot, would also have refused changes in quick succession. That
action remains, unchecked, for released clients.
