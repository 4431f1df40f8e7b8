# A commit that waited for an upgrade suspended its sender

**Found by** the model that wrote the hold, before its release, from a tester's lead. Only the test below showed it; the tester's runs on real nodes did not.

**Symptom.** After ten leaders had held a heavy commit back, its sender was suspended, which applies to its heavy calls of every game.

**Cause.** Leaders booked each held run as lost time of its sender, who had not caused the hold.

**Fix.** It counts as a trial: it lowers the sender's priority, and suspends nobody.

**Cost.** Each leader can run a held commit once without pay, within the share of heavy calls.

**Test.** `heavy_commit_that_an_upgrade_holds_back_does_not_suspend_its_sender`, which was seen failing without the fix.
