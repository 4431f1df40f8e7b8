# A node that has not heard of a recovery serves abandoned blocks

Status: open.

**Found by** a review of an earlier fix.

**Symptom.** A node that a recovery did not empty answers from the abandoned branch, marked as stale, until it
reaches a peer of the resumed chain. If the recovery undid a change of epoch, that chain must also reach the node's epoch.

**Cause.** The node's disk and inputs are the same as during a partition or a halt, where stale answers are
documented. A branch of an earlier epoch is what leaked, retired keys could sign, and must not stop a node.

**Attempts.** The cases in which peers give evidence [are fixed](bug-abandoned-node-without-conflict.md). No rule
can separate runs with equal inputs, so only ending all stale answers would cover the rest. A client can ask for that.

**Test.** `lost_disks::known_issue_node_without_peers_serves_no_abandoned_block`.
