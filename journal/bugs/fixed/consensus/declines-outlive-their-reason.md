# Substitutes were skipped for a leader that declined

**Found by** a model that reviewed the design, and one that tested consensus.

**Symptom.** After one sync of 8 s, 21 consecutive rotations lost a view. The voters kept returning a position to a producer that declined it. By reading, a substitute was also skipped for the decline of the leader that it replaced.

**Cause.** The voters measured the failed turn until they gave it up, and its leader until its sync ended, so its own backoff was the longer one. A decline was stored by its view, without its author.

**Fix.** A producer's own backoff counts one slot, and the voters' notices cover the rest. A decline counts only while its author leads the view.

**Cost.** After its own backoff, a leader learns of a skip only from the notices, three views ahead.

**Test.** `progress::producer_leads_the_turns_that_are_returned_to_it_after_one_long_sync` and `turns::tests::substitute_does_not_inherit_the_decline_of_the_leader_that_it_replaces`. Both failed without the fixes.
