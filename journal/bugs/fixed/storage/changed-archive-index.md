# Someone who could write to the archive could hide transactions from lookups

**Found by** the developer of the archive, by reading the code.

**Symptom.** With a changed index and recomputed checksums, a lookup by id, sender or topic missed the transaction.
A changed range of ordinals in the directory hid a block from a scan, and a changed offset could hide an entry from
a later page.

**Cause.** No header commits to a pack's indexes, ordinals or offsets.

**Fix.** The bug first stayed open, because verifying an index takes every block of its pack. That is needed only
once: a node stores a digest of each eighth of each index, from its own pack when it prunes that, or else after
reading the archived pack whole. A lookup hashes the eighth that it reads. A wrong index of ids or senders gives
`archive_unavailable`. A wrong index of tags is counted and replaced by a scan, because topics depend on ABIs and a
mismatch need not be a forgery. Offsets are computed from the verified block. An id that is found needs no
verification of the index.

**Cost.** A lookup reads 128 buckets instead of one. The first search of a pack that the node never stored reads all
of it, about 29 MB at 4,000 transactions a second, one pack at a time. The digests take 0.5 MB a day outside the
retention budget.
On a release build with a directory in memory, that first search took 0.5 s for each pack of 26 MB, and a later one
3 ms for two.

**Test.** `history::changed_indexes` in the storage tests.
