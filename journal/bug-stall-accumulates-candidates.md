# The block log grows for as long as views advance without a final block

Status: open.

**Found by:** a reviewer of storage.

**How it showed:** Each view stores its block, and a restart scans them all. Without a quorum no view advances, so only
a slow network causes it. The same review's growth of the state on a 1 GB disk was fixed earlier, and
`past_heights_leave_the_reserve_free` covers it.

**Cause:** The log is append-only, and only a finalization releases candidates.

**Attempts:** Keeping only the latest is unsafe: an old block can be the notarized parent of the next, and its voters
promised to store it. [Leaders keep blocks empty](bug-long-run-blocks-catch-up.md) once 64 MiB of ancestors are not
final, which bounds the notarized run. The blocks of nullified views still accumulate. A node stops cleanly at
`storage.min_free_bytes`.

**Test:** `history::recovery::known_issue_candidates_accumulate_while_nothing_becomes_final`.
