# A new mirror reports completion before it has a table of rows

**Found by** a model that tested the mirror's fixes. If the first contract had 100 events and no table, `export follow --until-height 0` exited with 0 and `is_complete`, without any rows.

**Cause.** A transaction [creates at most 100 tables](mirror-hangs-on-database.md). The cursor was complete if no table of the catalog was being copied, although the catalog had only tables of events so far.

**Fix.** An incomplete cursor becomes complete only after the whole schema of its block is applied.

**Test.** `copy_is_incomplete_while_it_has_created_only_tables_of_events` failed without the fix.

**Cost.** None.
