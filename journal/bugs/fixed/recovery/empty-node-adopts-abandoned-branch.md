# An empty or restored node installed an abandoned snapshot although its seeds were live

**Found by** a tester of recovery.

**Symptom.** A chain of 1,500 blocks resumed at 700 with the same network key, and a pruned follower that had not been
emptied returned. An empty node then installed that follower's snapshot in 5 of 5 starts, as did a node restored to
700. It served an abandoned block, answered state reads with 503 and rejected the live producers, without
`has_diverged`. With an empty producer that prunes, the other producers stopped with a conflict.

**Cause.** The [checks for an older branch](abandoned-snapshot-replaces-blocks.md) compared a higher block's slot
with the applied block's, which here precedes the fork. The recovery had also undone a change of epoch. Once the
abandoned header was verified, live ones counted as signed by retired keys, at the empty node and at the follower.

**Fix.** A header is also compared with the highest verified one, under the lock that records it.

| Order | Result |
|---|---|
| The follower has reached a live seed | It [offers nothing](missed-follower-halts-producers.md) |
| The node meets the resumed chain first | It refuses the follower, and catches up |
| The node meets the follower first | It asks its seeds before a download, and stops with both headers as evidence |
| The resumed chain is already longer, so that the headers are in order | It takes no snapshot from a peer far below its seeds |

Only a seed can supersede a later epoch. One with retired keys could already mislead an empty node by answering first.

**Not covered.** A follower without the fix, or one that cannot link a longer resumed chain to its own, still serves
ranges of blocks. A node that applies them stops with a conflict at the first live block after them.

**Cost.** A snapshot download starts with a handshake with each seed, which takes 1.5 s if one is frozen.

**Test.** The tests of `abandoned_branch`, one for each order.
