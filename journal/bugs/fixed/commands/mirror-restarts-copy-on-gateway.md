# A mirror on a gateway starts an interrupted copy again

**Found by** a model that tested the mirror, with 2 million rows and a pause of 70 s.

**Cause.** A gateway's oldest height of rows was also taken as the oldest of changes, which its follower keeps for ten minutes.

**Fix.** Each has its own bound.

**Test.** `mirror_gets_the_changes_of_blocks_whose_rows_a_gateway_lacks`, which failed without the fix.

**Cost.** None.
