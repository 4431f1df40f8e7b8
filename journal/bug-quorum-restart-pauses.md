# A restart of more than `f` producers pauses the chain for seconds

Status: open.

**Found by:** the promise audit.

**How it showed:** It measured 3 to 9 s. A Byzantine peer can extend the wait to 20 s. Nothing is lost, and the chain
recovers unaided.

**Cause:** A restarted producer waits 1 s for absent peers and 1 to 4 s for followers, and 2 s more before it nullifies
a view in which it may have voted.

**Attempts:** Each wait protects final blocks. Without the survey, restored producers replace a follower's blocks
(`tests/planted-faults/unsurveyed-restart.patch`). Without regard for peers that are ahead, a finalized view is released
(`ignoring_advanced_peers_releases_a_finalized_view`). A producer cannot skip them on a disk that looks intact, because
a volume snapshot does too. They were left as they are.

**Test:** `lost_disks::known_issue_restart_of_a_quorum_pauses_the_chain`.
