# A restore from the archive counted the blocks that its snapshot skipped

**Found by** a tester of the operator's tools. It reported 1,279 imported blocks for a node that had 20.

**Cause.** The count was the difference of the final heights.

**Fix.** It counts from the snapshot, and reports `snapshot_height`.

**Cost.** None.

**Test.** `a_directory_archive_keeps_history_available_and_syncs_empty_nodes`.
