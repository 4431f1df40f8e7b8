# A restart of more than `f` producers pauses the chain for seconds

Status: a [stated limit](../../../docs/reference/limits.md). Release 0.4.0 (4ac163fe) has the expected-failure tests that show it.

**Found by:** the promise audit.

**How it showed:** It measured 3 to 9 s. A Byzantine peer can extend the wait to 20 s. Nothing is lost, and the chain
recovers unaided.

**Cause:** A restarted producer waits 1 s for absent peers and 1 to 4 s for followers, and 2 s more before it nullifies
a view in which it may have voted.

**Attempts:** Each wait protects final blocks. Without the survey, restored producers replace a follower's blocks
(`tests/planted-faults/unsurveyed-restart.patch`). Without regard for peers that are ahead, a finalized view is released
(`ignoring_advanced_peers_releases_a_finalized_view`). A producer cannot skip them on a disk that looks intact, because
a volume snapshot does too. Shorter waits were simulated, with four producers killed at 28 moments of a slot:

| Survey | Wait before the release | Median of missed slots | Most |
|---|---|---|---|
| 1 s | 2 s | 1 | 8 |
| 1 s | 0.2 s | 1 | 4 |
| None | 2 s | 0 | 7 |
| None | 0.2 s | 0 | 3 |

Not even both changes reach the test's two slots. Only 4 of the moments, within 4 ms of each other, need the release. It
is the one step that can [sign a conflicting vote](released-vote-conflicts.md), and a shorter wait would take it in
more runs to save 2 s in those few. Both changes were undone.

**Test:** `lost_disks::known_issue_restart_of_a_quorum_pauses_the_chain`.
