# A repeated copy of the current rows has those of an earlier run

**Found by** a model that tested the exports. A second `export follow --until-height 0` exited at once, and `export table` wrote rows of any age
after a run that had failed at the file.

**Cause.** Any complete cursor reached height 0, and any finished spool counted as current.

**Fix.** 0 stands for the nodes' final height. A finished spool is read again, unless heights may be mixed. An interruption before
`--until-height`, which exited with 0, now fails.

**Test.** `repeated_copy_has_the_current_rows` and `copy_that_is_interrupted_before_its_height_fails`, which failed without the fix.

**Cost.** A table is read twice after such a failure.
