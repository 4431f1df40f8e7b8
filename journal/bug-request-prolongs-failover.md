# One player's draws delay the skip of a failed leader

Status: open.

**Found by** a tester of draws. One account sent 10 short draws a second that reserve 100 million fuel. When the leader was
paused, another player's call took 1.2 s, against 0.2 s without those draws.

**Cause.** A regression of [b9f98ff](bug-cpu-limit-cancels-loss.md), which stays because cancelled losses were worse. Such a run
requests an extension, which replaces the check of the beacons for the rest of the view. Likewise, a leader that fails between
[an announcement](bug-announcement-prolongs-failover.md) and its chunk is skipped after up to 4 s, and one that fails just after
the chunk after about 1 s.

**No fix was attempted.** A leader could withdraw its request when the run proves short. During a run or a transfer, voters
cannot tell a failed leader from a slow one.

**Test.** `known_issue_failed_leader_is_skipped_within_its_slot_after_a_request` is expected to fail.
