# `verify` reported `match` for a node of which it compared no block

**Found by** a tester of the operator's tools.

**Symptom.** A follower on an abandoned branch, whose history started above the live chain's height, got `match`
with `compared_count` 0.

**Cause.** Each node with a sufficient height and no differing header matched.

**Fix.** Such a node matches only if a matching node has its final block. Otherwise its verdict is `unverified`,
which fails the command. Failing each such node would have been simpler, but would fail a healthy follower that
installs a snapshot during the replay.

**Cost.** `verify` waits up to `--timeout` once more. `--json` has a new verdict.

**Test.** `verify::node_without_a_replayed_block_matches_only_on_the_same_branch`.
