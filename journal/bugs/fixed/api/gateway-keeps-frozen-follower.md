# A gateway keeps a frozen follower after several failovers

**Found by** a model that tested the gateways. After four failovers it stayed with a frozen follower for 10 s beside a healthy one, became stale and closed its sockets.

**Cause.** A successor's tenure applied before its usability was checked.

**Fix.** The tenure protects only a follower that is usable.

**Cost.** Followers that fall silent in turn are each replaced at once, with a resubmission each time.

**Test.** `unusable_follower_is_replaced_at_once_after_any_number_of_failovers`, seen failing without the fix.
