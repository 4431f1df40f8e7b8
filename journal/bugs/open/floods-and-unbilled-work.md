# Floods delay other users, and some work is unbilled

Status: open. No fix was attempted. The decisions on [passkeys](../../decisions/protocol/passkeys.md), [compilation](../../decisions/execution/compilation.md) and [fair shares](../../decisions/api/api-fair-shares.md) record these.

- Forged passkey assertions fill the queue that all passkey transactions share, so a genuine sign-in gets `mempool_full`.
- A flood that varies its action gets one share for each action, and simulations delay those of their class.
- Nobody pays for preparing a module after a cache miss, up to 38 ms, or for large records of senders and sponsors.

**Test.** `known_issue_flood_of_forged_passkey_signatures_spares_another_account`, for the first. The others are amounts of time, which `cargo run --release -p meterchain-chain --example search_worst_cost` and `meterchain bench --flood` measure in part.
