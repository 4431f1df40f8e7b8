# Review of roles, sponsors, draws and the private network

A reviewer who wrote none of these features followed the user docs on two loopback networks with default settings: a devnet of four
producers and a follower, and four producers and three followers from `genesis create` and `config init`.

## What was tried

| Subject | Attempt | Result |
|---|---|---|
| Roles | One microsecond above the delegated allowance; creating `system` and `operator`; the other delegate's right; banning `operator`, `system`, another delegate and oneself; pausing `system`; a ban after a revocation | All refused |
| Role limit | 10 concurrent creations through 5 nodes, with a limit of 3 | 3 executed, 7 `role_limit_exceeded` |
| Ban and pause | Calls, a table read, and the reversal of each | As documented; the table stayed readable |
| Player's limit | 300 transactions of 2 players, each sent to 2 nodes, with 6,000 µs per player | At most 3,868 µs for a player. Receipts summed to 7,609 µs, as did the sponsor's window |
| Sponsor's limit | 1,000 transactions of 50 players, each sent to 2 nodes, with 60,000 µs, while a producer was killed and restarted | Receipts summed to 54,353 µs and the window rose by 54,350, the difference being decay. No rejection reached a block |
| Busy sponsor | 6,000 battles with and without one sponsor | All final, in two blocks each. No metric counts discarded speculative results, so this does not show parallelism |
| Draws | A coin flip that charges or pays a token, without an approval, and with `max_cpu_us` from 100 to 5,000 | Either every transaction failed before the draw, or both results stood. Without an approval the loss stands but is not collected |
| 100 winners | Before and after a draw | 100 events each. With a reservation of 5,000,000 fuel, 64 were paid and 36 listed in `failed_calls` |
| ABI | Two parameters swapped | `deploy` refused; after `--force`, a transaction signed earlier got `abi_mismatch` |
| Host functions | SHA-256 of `abc`, and the first Ed25519 vector of RFC 8032, in views | Correct |
| Network key | Followers with another key and with none | Both stayed at height 0 |
| Admin routes | Metrics and snapshots on the API port, with and without TLS | 403; the admin address served metrics and a snapshot |
| TLS | `curl`, `account create`, `account set-role` and `verify` over `https://` | Worked; `curl` negotiated HTTP/2 |
| Sign-up | Three keys, each sent twice, with a limit of 2 | Two accounts, then 429 |

`verify` matched on all five devnet nodes. The pages were not opened in a browser.

## `invoke` after a draw

An action that called `invoke` for a return value only on its losing branch failed 16 times in 30, and only its 14 wins stood.

| Option | Why not |
|---|---|
| Return a default value | It is a wrong answer, such as a balance of 0 |
| Return an `Option` | It breaks every caller, and `unwrap` brings the abort back |
| Abort on every branch | The winning branch does not know what the losing one would call |
| Inspect the module's call graph | A call before the draw is correct, so this needs control flow across functions |
| **Refuse it in `#[action]`** (chosen) | It sees only the action's own tokens |

The attribute misses a draw or an `invoke` in another function, and a draw in an earlier inner block. For those, `TestChain` panics on
a failure after a draw, and a simulation warns.

## `https://` behind a command's proxy

`account serve-sign-up` started with an `https://` node and then answered 502 for every forwarded request. `contract serve` shares that
proxy. It now uses a TLS connector for such a URL.

## Open

- The proxy keeps the node that it selected at its start, so `/game` on the sign-up port answers 502 while that node is down, even with several URLs.
- Raw blocks are public on the players' port, so anyone who reaches it can rebuild the state from the genesis file.
- A follower without a network key logs that its own port is open and that finality has stalled, but not that its peers need a key.
