# TypeScript client: failover, types and cost

> The TypeScript client's outcomes, types and cost. Its failover times are **superseded** by [client-websocket](client-websocket.md).

The figures come from a 32-core machine at a load average of 40 to 60, with Node.js 20. Identical CPU work varied by a factor
of two between runs, so old and new versions ran alternately or side by side.

## A refusal is not always an outcome

If node A times out and node B then refuses the same bytes, A may still finalize them. A game that shows the refusal invites
the player to pay twice. So after any attempt with an unknown result, the client ignores refusals and waits for `final` or
`expired`. The cost: a real refusal that follows a lost request appears only at the expiry, as the `cause` of `expired`. A
browser cannot tell a refused connection from a lost response, so both count as unknown.

Failover also lets a read go back in time. The client remembers the highest height of its receipts and skips nodes below it.
`unknown_account` carries no height, so it is confirmed by a status request and a second read.

## Failover time

This was the worst figure by far. The first timeouts were 2 s for finality plus 2 s for a response, and a subscription waited
for the node's 5 s keepalive. But an idle chain makes a block every 500 ms, so blocks are the better keepalive. The table has
three runs each, on four producers, with the client's node failing just before the submission.

| Fault | Time to the receipt: before | With 1 s + 1 s | Longest subscription gap: before | With 2 s per block |
|---|---|---|---|---|
| Pause | 4.53, 4.45, 4.49 s | 2.50, 2.46, 2.97 s | 7.00, 7.00, 7.00 s | 2.02, 2.00, 2.00 s |
| Partition | 2.36, 2.33, 2.35 s | 1.35, 1.33, 1.34 s | 5.01, 4.83, 4.84 s | 2.00, 2.00, 2.01 s |
| Kill | 0.51, 0.50, 0.97 s | 0.51, 0.50, 0.98 s | 0.55, 0.53, 1.01 s | 0.55, 0.53, 1.01 s |

Shorter timeouts copy more transactions into a second mempool during a backlog, so they grow with each attempt. That cost
was not measured. Sending every transaction to two nodes would hide a pause, at twice the admission work; it was not built.

## Types without a generator

The compiler infers types from the ABI as a constant. That needs no second mapping of ABI types in Rust, and the same constant
lets `loadContract` detect a stale ABI at run time. A JSON import does not work, because it widens `"u64"` to `string`.

## Small and large inputs

`npm run measure -- URL` prints these medians. The large chain had 60,000 accounts and 4,000 transactions per second.

| Operation | Small | Large |
|---|---|---|
| Sign, with 4 and 500,000 argument bytes | 0.5 to 1.0 ms | 7 to 15 ms |
| Simulate and sign | 4.0 ms | 1.5 ms (noise exceeds the difference) |
| Read a proven row and its root | 2.2 ms | 1.4 ms |
| Scan the balances of 10 and 60,000 players | 1.5 ms | 221 ms |
| Stream 20 blocks of 0 and 2,000 receipts | 6 ms | 110 ms |

Integers were the slowest per byte, because the codec made a `bigint` per byte or went through hex. `DataView` cut the CPU
time for 50,000 `u64` from 21.7, 22.6 and 22.1 ms to 8.6, 6.3 and 7.1 ms for encoding, and from 39.5, 41.7 and 53.1 ms to 6.3, 4.4
and 6.8 ms for decoding.

Signing stays in JavaScript. A studio's plain-HTTP origin has no `crypto.subtle`, and 1 ms is 0.2% of a slot, so a second
implementation would gain a player nothing. A server that signs thousands per second can supply its own `SigningKey`.

## Packaging

The package first declared its four libraries as dependencies, which cannot be installed without a registry. It now bundles
them, and its test installs it with `--offline` and an empty cache.
