# A Merkle root over receipts

## Problem

`receipts_hash` was one SHA-256 over all receipts, so checking one receipt took the whole block: about 6 MB at 40,000 transactions a
second. A [gateway](../api/gateways.md) must pay only for its own players. Every node computes this hash on the block's critical
path, so the replacement had to be cheap and incremental.

## Options

| Option | Result |
|---|---|
| Send gateways whole blocks | Not built. A gateway's traffic and decoding would follow the chain's rate |
| The index in each leaf | Not built. A leaf could then be hashed only once its position is known. The count in the root fixes the tree's shape, binds the index as well, and also proves `transaction_count` |
| Four or sixteen children for each node | Not built. It saves one to one and a half compressions for each entry, but makes proofs larger and the tree nonstandard |
| The tree of RFC 6962 over id and receipt, with the count in the root | Chosen |

An empty block keeps its hash, so no genesis block changes.

## Measurements

One core of a shared machine with SHA extensions; 20,000 entries of 184 + 117 bytes; three runs, alternating.

| Step | ns for each entry |
|---|---|
| All three commitments, protocol 4 | 615, 614, 630 |
| The same with the tree | 734, 948, 747 |
| A follower keeps the whole tree, once for all its gateways | 262, 274, 250 |
| It proves a random tenth, for each proven entry | 13, 23, 17 |
| A gateway verifies that, for each proven entry | 564, 690, 565 |

The proof of a tenth has 87 bytes for each entry. A follower with gateways hashes the tree twice, which adds 5 ms to a block of
20,000. Keeping the nodes of the first pass would save that, and is not built.
