# A commit that waited for an upgrade suspended its sender

**Found by** a model that tested the hold before an activation, before its release.

**Symptom.** A player sent heavy commits during a game's upgrade. Its heavy calls of other games then waited too.

**Cause.** Leaders booked each held run as lost time of its sender, who had not caused the hold.

**Fix.** It counts as a trial: it lowers the sender's priority, and suspends nobody.

**Cost.** Each leader can run a held commit once without pay, within the share of heavy calls.

**Test.** `heavy_commit_that_an_upgrade_holds_back_does_not_suspend_its_sender`, which was seen failing without the fix.
