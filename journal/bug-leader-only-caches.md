# Rows or code that only a leader has cached can cost it its view

Status: open.

**Found by** a review of the code.

**Symptom.** Not reproduced since starts compile all contracts. A lost view cancels its draws, and a call that
follows a draw can be slow only after a loss.

**Cause.** A leader times a run with its own caches. Voters can lack the rows, if the state exceeds memory, or the
native code: while they compile after a start, beyond 1,024 contracts or 16 MiB of modules, or after an eviction. By
reading, pages that a speculative losing path loads can also reveal its draw to an earlier call.

**Attempts.** A leader cannot see its voters' caches. Counting each cold key as a disk read would limit every call
to about 750 keys. Marking the pages that blocks have used would still admit such a call at the start of a slot,
where any valid call must be able to finish. Neither was adopted.

**Test.** `known_issue_light_run_reads_any_number_of_keys_that_its_leader_has_cached` and
`known_issue_start_leaves_a_contract_of_a_large_chain_uncompiled` are expected to fail.
