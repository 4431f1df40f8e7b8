# While a follower that missed a recovery runs, one producer's restart stops every producer

Status: open.

**Found by** a tester of recovery.

**Symptom.** A chain of 1,500 blocks resumed at 700 with the same network key, and a pruned follower that had not been
emptied returned. The four producers stayed ready until one restarted with its disk intact. Then all stopped with
`has_diverged`, and stayed so after the follower had stopped and all had restarted (2 of 2 runs). No block was lost.
Release 0.3.0 halts too, but continued after that restart (one run), so the lasting stop is a regression. The
runbook's remedy, moving `evidence/conflict-*` away on each producer, was not tested.

**Cause**, from reading the code. `Peer::verify_status` verifies a tip that it has
[classified as another branch](bug-abandoned-snapshot-replaces-blocks.md), which also records it as the highest header.
The rejoin gate gets that certificate, and probably passes it to the other producers.

**Attempts.** No fix was attempted, for lack of time.

**Likely fix**, untested. Verify an `OtherBranch` tip and its epoch boundaries without recording them, so that only
the node that met the follower stops.

**Test.** `abandoned_branch::known_issue_starting_producer_adopts_no_abandoned_certificate`, in the network's
simulation. It shows that the certificate for the rejoin gate is not of the live chain. It does not cover the stop of
the other producers.
