# A resumed export kept the range of its first run

**Found by** a review of the exports. `export receipts --from 1d` was interrupted and repeated later. It exited with 0,
and its file had rows older than a day and lacked those since the first run. An export without an end lacked them too.

**Cause.** The saved position had the heights that the first run had resolved.

**Fix.** Each run resolves an age or a default end again. It omits the saved rows before the new start and downloads the
blocks up to the new end. Fixed bounds are not resolved again, so nodes may prune what is already saved.

**Cost.** A resumed export without a fixed end needs a current node, as a new one does.

**Test.** `export_consistency::resumed_export_ends_at_the_current_time` and
`resumed_export_omits_rows_that_have_become_older_than_its_age`.
