# Imports and recoveries ignored `partial-blocks/`

**Found by** a tester of the operator's tools, by reading.

**Symptom.** An import ended at a block that only a partial pack held, and a recovery left such blocks unmarked.

**Cause.** Only the API's reads looked beyond a range's key.

**Fix.** Imports use a partial pack where the one at the key lacks the block or is abandoned, and `chain resume`
marks partial packs. One that shares its last block with a wholly abandoned pack counts as abandoned, because 0.3.0
marked only the latter.

**Cost.** One more listing for each imported pack.

**Test.** `branches::an_import_uses_partial_packs` and `a_recovery_marks_partial_packs`.
