# A data directory without its chain id was adopted by any genesis

**Found by:** the developer of these fixes, by reading every file that a node opens at its start.

**How it showed:** Only in a test.

**Cause:** A missing or empty `chain_id` meant a new directory, so the blocks and votes of another chain could pass as
this chain's.

**Fix:** A directory that has a state checkpoint but no chain id is refused. The id is synced before anything else is
written, so no crash leaves one.

**Cost:** None.

**Test:** `damaged_state::unreadable_evidence_or_a_missing_chain_id_stops_the_node`.
