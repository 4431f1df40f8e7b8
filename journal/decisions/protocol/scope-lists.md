# Lists of contracts and actions for session keys and sponsors

## Problem

A session key and a sponsor's offer each named one whole contract. A game of four contracts needed four sessions and four sponsoring accounts, and a session for a token's `approve`
could also call its `transfer`. With [several calls](several-calls.md), one key must cover all contracts of a transaction.

## Encoding

| Option | Result |
|---|---|
| A new version of the account record | Not built. It needs a second encoding of `add_key`, `set_keys`, `create_account` and `set_sponsorship` too, and one scope has two encodings |
| Lists in records of their own | Not built. Each transaction of a session reads one more cold key, in admission too |
| **A whole contract stays its `Name`, and any other list starts with a byte 0** (chosen) | No name has length 0. Every stored account and old action has the same bytes, and so the same roots |

The decoder refuses a list of exactly one whole contract, so each scope has one encoding. Keys and offers share the type and its one check, which every call must pass.
A scope limits the calls that the player signs. It does not limit their callees, which see the calling contract and decide for themselves.

## The limit on an account

Each transaction decodes and rewrites its sender's record, and no bill includes that. `account_costs` builds transfers on one thread of a busy machine, three runs:

| Session keys | Entries in each | Length of names | Build, µs |
|---|---|---|---|
| 1 | 1 | 8 | 6.0, 6.3, 7.6 |
| 1 | 4 | 8 | 6.2, 7.1, 7.5 |
| 1 | 32 | 8 | 9.9, 10.5, 11.8 |
| 31, the largest account of version 4 | 1 | 32 | 11.7, 12.3, 12.9 |
| 4, the largest account now | 32 | 32 | 24.8, 25.2, 26.1 |
| 8 | 32 | 32 | 41.4, 46.7, 54.1 |

The first limit was 256 entries, a guess. The last row showed that such an account makes a transfer seven times as expensive for the same bill, so the limit is 128. That is about
3 µs of work for each of the 9 billed, within the 5.7 that [the search for unbilled work](cost-search.md) left. It allows 16 unexpired sessions of eight entries.

A price for each entry was not built. It would make a transaction's minimum `max_cpu_us` depend on the account's other sessions, so a sign-in on one device could fail a signed call of another.

## What remains

A sender whose sponsor is another account of the largest size causes both costs. That case was not measured.
