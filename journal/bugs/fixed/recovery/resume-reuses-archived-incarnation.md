# `chain resume` started an archived incarnation again

**Found by** a model that tested the operator's tools of 0.5.0. On new machines, the command accepted a used recovery file although the archive had that incarnation's packs. Incarnation 1 forked, no client
saw a recovery, and a transaction ran twice under version 5.

**Cause.** Only the `.chains` files recorded a start, and the count of abandoned blocks left out the statement's own lineage.

**Fix.** The command refuses an incarnation whose directory has a pack or a snapshot. Those can take a minute to appear, so a writer also stores a copy of
the lineage there within about a second of the first final block.

**Cost.** One small object for each recovery. Without an archive or the `.chains` files, nothing records a start.

**Test.** `an_incarnation_that_the_archive_shows_as_started_is_not_resumed_again`.
It failed without the fix, and the tester's script no longer shows the bug.
