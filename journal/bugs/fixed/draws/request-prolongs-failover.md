# One player's draws delay the skip of a failed leader

Status: fixed. All but the last paragraph describes release 0.4.0.

**Found by** a tester of draws. One account sent 10 short draws a second that reserve 100 million fuel. When the leader was
paused, another player's call took 1.2 s, against 0.2 s without those draws.

**Cause.** A regression of [b9f98ff](cpu-limit-cancels-loss.md), which stays because cancelled losses were worse. Such a run
requests an extension, which replaces the check of the beacons for the rest of the view. Likewise, a leader that fails between
[an announcement](announcement-prolongs-failover.md) and its chunk is skipped after up to 4 s, and one that fails just after
the chunk after about 1 s.

**Partial fix.** Such a reservation requests an extension from the draw on only if the leader has
[detected a CPU limit](long-call-cancels-earlier-loss.md), and otherwise once the run has used 4 ms. The tester's six calls
took 1.18 to 1.21 s before. Afterwards they took 0.18 to 0.20 s, with pauses and with kills. At 0.1 and 0.16 cores, a long losing
path still showed no bias: 73 wins in 137 flips with 1 cancelled, against 76 in 142 with 3.

**What remains.** Draws that do run for longer, and announcements, still delay the skip. During a run or a transfer, voters cannot
tell a failed leader from a slow one. Withdrawing the request after the run was not built: a CPU limit can stop the leader after
the run too, and limited voters need the time for their replay.

**Cost.** Until a node has detected its limit, the first 4 ms of such a run have no extension.

**Test.** `short_draw_with_a_large_reservation_reports_a_delay_only_under_a_cpu_limit`.
`known_issue_failed_leader_is_skipped_within_its_slot_after_a_request` is expected to fail.

**Fix.** [No view ends because of its duration](../../../decisions/consensus/view-deadline.md). No request or announcement exists, so a frozen leader costs 0.5 s at any load. `silent_leader_loses_its_view_unless_its_vote_and_block_have_arrived` is the test.
