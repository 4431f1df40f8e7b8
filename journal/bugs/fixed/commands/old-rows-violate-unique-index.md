# Old rows end the mirror under a unique index

**Found by** a model that tested the mirror's fixes. A recovery abandoned the move of a unique title to another row, and the copy took two transactions. The mirror then
exited with a duplicate key at every start, although no state of the chain had a duplicate.

**Cause.** Old rows stay until the copy reaches them, so a current row can meet an old one with its value. Missed changes lead to the same copy.

**Fix.** After a table's first duplicate key, the mirror starts again and deletes the rows that this table's copy has not reached. A second duplicate is real, and ends it.
Deleting them before every copy was rejected: all readers would lose their rows meanwhile, and one transaction cannot lock thousands of tables.

**Test.** `old_rows_do_not_violate_a_unique_index_but_a_real_duplicate_does` failed without the fix, at the first of its two databases.

**Cost.** That table lacks rows until its copy ends, while `is_complete` is false. A real duplicate ends the mirror a second later.
