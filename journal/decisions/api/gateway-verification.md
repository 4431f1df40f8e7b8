# Verifying a transaction on a gateway

## Problem

The [receipt tree](../protocol/receipt-tree.md) of version 5 has an id in each leaf, on the assumption that an id stands for its transaction. Formats 3 and 4
came later and broke that, so a follower [could forge](../../bugs/fixed/api/gateway-serves-forged-transaction.md) any call. Chains stay on version 5 until their operator acts, so both versions needed a fix.

## Options

Only the chosen ones were built, unless stated.

| Option | Result |
|---|---|
| Version 6: the digest in the leaf, and the totals in the root | Chosen. Every node has the digest already, for the signature |
| Verify the signatures | A settlement has none, and the sender's keys at that block are not provable later |
| Compare with the gateway's own copy | Another copy can have run, and feeds have no copy |
| Mark the fields as unverified | A socket has no header, and every receipt would have the mark |
| A SHA-256 midstate and the rest of `transactions_hash` | Saves half on average, but proves no boundary: a player's arguments could hold a forged transaction |
| A request for the transactions alone | Saves two fifths, but a follower of 0.5.0 lacks it |
| Version 5: request each new block whole | Built and replaced. The round trips were in series, so at 0.6 s the gateway [fell behind for good](../../bugs/fixed/api/gateway-falls-behind-on-version-5.md) |
| Version 5: select every entry of new blocks, and fetch earlier ones with the existing search | Chosen. The digests are cached. A brief lookup skips it, since the tree covers all that it shows |

## Measurements

One producer, two followers and a gateway on four shared cores, in the optimized debug build. The chain had 4,000 transactions a second, and the
gateway 200 more on 200 sockets with feeds and rows. Three alternating runs of 10 s.

| Build and version | Median, ms | p99, ms | Gateway, cores |
|---|---|---|---|
| Before, 5 | 276, 284, 278 | 521, 532, 525 | 0.106, 0.125, 0.121 |
| After, 5 | 295, 292, 288 | 543, 538, 535 | 0.133, 0.131, 0.128 |
| After, 6 | 278, 277, 284 | 524, 522, 530 | 0.117, 0.098, 0.127 |

With a request for each block, the medians on version 5 were 284, 281 and 285 ms against 280, 277 and 278, because the API then handled only the gateway's own entries.

## Beside 0.5.0

The link keeps its path and only gains variants. A gateway announces them in the handshake's query, which 0.5.0 ignores. A new gateway with followers of
0.5.0, and the reverse, each served 2,000 calls with feeds, rows and pages without an error.
