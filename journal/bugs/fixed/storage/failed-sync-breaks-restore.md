# A failed sync during a restore from the archive left a directory that never opened

**Found by** a tester of the operator's tools.

**Symptom.** After one failed sync of `history/`, the import and the node stopped with `corrupt data` at every start.

**Cause.** The history was replaced on disk but not in memory. The import took the failure for an unusable
snapshot, and wrote a genesis checkpoint over the staged state.

**Fix.** Any failure of the installation ends the import. The next one completes or repeats it.

**Cost.** None.

**Test.** `archive_restore::a_storage_failure_during_the_installation_of_a_snapshot_ends_the_import`.
