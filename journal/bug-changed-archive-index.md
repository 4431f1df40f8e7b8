# Someone who can write to the archive can hide transactions from lookups

Status: open.

**Found by** the developer of the archive, by reading the code. With a changed index and recomputed checksums, a
lookup by id, sender or topic misses the transaction. Reads of its block still return it.

**Cause.** No header commits to a pack's indexes. Nor does an id cover the signatures of a header or a
certificate, which only an import verifies.

**Fix.** None. Verifying an index takes every block of the pack, about 29 MB at 4,000 transactions a second, and
one page of a history searches up to 128 packs. Accidental damage fails the checksums.

**Test.** `known_issue_a_changed_index_hides_transactions`.
