# A node that pruned for lack of disk space took no snapshot

**Found by** a tester of the operator's tools.

**Symptom.** With 1,025 MiB free, a writer archived no snapshot and refused `snapshot export`.

**Cause.** Pruning keeps four times `min_free_bytes` free, and a snapshot needed that reserve plus 1 GiB.

**Fix.** On a node that prunes, a snapshot needs at most three times the reserve.

**Cost.** Less space remains for the state's growth while a snapshot is held.

**Test.** `snapshots::server::tests::node_that_prunes_for_disk_space_has_enough_for_a_snapshot`.
