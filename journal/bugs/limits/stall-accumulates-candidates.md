# The block log grows for as long as views advance without a final block

Status: a [stated limit](../../../docs/reference/limits.md). Release 0.4.0 (4ac163fe) has the expected-failure tests that show it.

**Found by** a reviewer of storage.

**Symptom.** Each view stores its block, and a restart scans them all. Without a quorum no view advances, so only a
slow network causes it.

**Cause.** The log is append-only, and only a finalization releases candidates.

**Attempts.** Keeping only the latest is unsafe: a block that is notarized in a nullified view stays a valid parent,
and its voters promised to store it. The number of blocks thus cannot be bounded, but their size can. Leaders keep
their blocks empty once [the ancestors](../fixed/node/long-run-blocks-catch-up.md), or the blocks of all branches since the
last finalization, have 64 MiB. What remains is an empty block for each view, the blocks of Byzantine leaders, and
another 64 MiB after a restart. A node stops cleanly at `storage.min_free_bytes`.

**Cost.** After 64 MiB of skipped blocks, transactions wait until an empty block is final.

**Test.** `fork_choice::tests::blocks_of_skipped_views_count_as_pending_until_a_finalization` for the bound, and
`history::recovery::known_issue_candidates_accumulate_while_nothing_becomes_final`.
