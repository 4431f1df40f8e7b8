# `snapshot import` could not be run again after a late interruption

**Found by** a tester of the operator's tools. The second run refused the history that the first had written.

**Cause.** The command refused every history that was not empty.

**Fix.** If the history consists of the snapshot's block, it completes the installation and succeeds.

**Cost.** None.

**Test.** `a_snapshot_import_can_be_repeated_after_its_commit_point`.
