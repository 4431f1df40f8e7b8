# Owed calls beyond a debtor's limit are stored as one digest

**Problem.** A debtor above its limit could not draw, so 13 accounts that each queued 84 KB of failing calls
[stopped a game](../../bugs/fixed/contracts/group-fills-owed-calls.md). Without that limit, each account could store 84 KB
with each such game. A rule must decide before the draw, and may drop no call after it.

**Options.** The first two fell on paper.

| Option | Problem |
|---|---|
| Store only a hash for each call | 128 records still take about 20 KB |
| Always store one hash for each transaction | Every retry then needs the block. A client that sends only the id stops working, and an ordinary prize is lost once history is pruned |
| **Store calls while there is room, and otherwise one hash** | Two kinds of record |

**Decision.** What is stored changes with the debtor's total, but the outcome does not, so the choice can follow the
draw. The debtor's limit no longer stops a draw. Above half of it, a sender that is owed anything still cannot draw, so
each account adds one action's records: a digest of under 200 bytes, or up to 1 KiB of calls. For 60,000 accounts that bounds
a debtor's excess at about 60 MB, where it would be 5 GB.

The guaranteed 1 KiB keeps an ordinary player's few prizes in the state during an attack, so that they need no
history and no proof.

A proof is the call and the hashes of all calls of its transaction, at most 4 KiB. A Merkle path would be shorter, but
these retries are rare. The digest's key is the transaction's id under the prefix of owed calls, so one scan lists both
kinds in order. The API fills in the calls from its history.

**What remains.** A call in a digest cannot be retried once no node and no archive has its block. Nodes have since
[kept such calls](../../bugs/fixed/contracts/pruning-loses-digest-calls.md) when they prune.
