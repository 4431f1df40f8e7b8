# An empty or restored node installs an abandoned snapshot although its seeds are live

Status: open.

**Found by** a tester of recovery.

**Symptom.** A chain of 1,500 blocks resumed at 700 with the same network key, and a pruned follower that had not been
emptied returned. An empty node then installed that follower's snapshot in 5 of 5 starts, as did a node restored to 700
in its one run. It served an abandoned block, answered state reads with 503 and rejected the live producers, without
`has_diverged`. Stopping the follower and restarting the node did not help. With an empty producer that prunes, the
other producers stopped with a conflict (one run). Release 0.3.0 stayed on the live branch in 6 of 6 starts, so this
may be a regression. Its follower declined to serve a snapshot, and one that serves it was not tried.

**Cause**, from reading the code. The [checks for an older branch](bug-abandoned-snapshot-replaces-blocks.md) compare
a higher block's slot with the applied block's, which here precedes the fork. Once the abandoned tip is verified,
live tips of an earlier epoch count as `RetiredBranch`, despite their later slots.

**Attempts.** No fix was attempted, for lack of time.

**Likely fix**, untested. In `compare_tip` and before a snapshot is installed, compare the slot with that of the
highest verified header too. If the abandoned tip is verified first, a live tip with a later slot must reveal the
conflict, without letting retired keys stop a node.

**Test.** `abandoned_branch::known_issue_empty_node_with_live_seeds_installs_no_abandoned_snapshot`, in the network's
simulation. It covers the choice of the snapshot, not the ledger's check or the API's answers.
