# `verify` could not check a chain that had resumed from a snapshot

**Found by** a tester of the operator's tools.

**Symptom.** The last step of a recovery is `verify`. After one from a snapshot, it failed with "no node provides
block 1024" and compared no node.

**Cause.** It always replayed from genesis. That failure is right, because skipping the lost blocks unasked would
report a chain as verified that was not, but no command could check the rest.

**Fix.** `verify --snapshot FILE` starts from the snapshot, as `tx replay` does, and the failure names that option.

**Cost.** One more option. With it, the blocks up to the snapshot are neither replayed nor compared.

**Test.** `archive_restore::lost_blocks_fail_no_range_beside_them_and_no_verification_from_the_snapshot`.
