# A node that could not read its evidence directory continued after a conflict

**Found by:** the developer of these fixes, by reading every file that a node opens at its start.

**How it showed:** Only in a test.

**Cause:** An error of listing `evidence/` meant that no conflict had been seen.

**Fix:** The node stops and names the directory.

**Cost:** None.

**Test:** `damaged_state::unreadable_evidence_or_a_missing_chain_id_stops_the_node`.
