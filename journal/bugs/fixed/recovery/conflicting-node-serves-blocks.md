# A node that knew of another branch kept serving its own blocks

**Found by** a reviewer of the promises.

**Symptom.** After a recovery, a node with the abandoned branch saved its evidence, became unready, and still
answered `/v1/blocks`.

**Cause.** An unready node serves blocks, so that a halted chain can be backed up.

**Fix.** After conflicting certificates, the public address answers `not_ready` to everything under `/v1` but the
status and the chain. The admin address still serves the blocks, because the operator can choose this branch.

**Cost.** An export from such a node needs its admin address.

**Test.** `lost_disks::conflicting_certificates_stop_a_node_with_evidence_and_across_a_restart`.
