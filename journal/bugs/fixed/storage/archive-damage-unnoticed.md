# A writer did not notice damage to an archived pack that it kept

**Found by** a tester of the operator's tools. The error count stayed 0, and a restore failed.

**Cause.** A copy was read whole only after its upload and before pruning.

**Fix.** A writer cycles through its local packs and compares both copies.

**Cost.** Each writer reads up to 0.5 MB/s from the archive, so a cycle over 20 GiB takes 11 hours.

**Test.** `a_writer_repairs_archived_packs_that_it_does_not_prune`.
