# One settlement could use up every block of a small budget

**Found by** a model that tested the retries of protocol version 6, as a lead. A test at the smallest budget reproduced it. Real nodes at `--capacity 500` did not show it.

**Symptom.** Settlements with a small `max_fuel` read thousands of rows at their contract's cost. Each was the first entry of its block and left no room for transactions.

**Cause.** A leader judged by `max_fuel` whether one settlement can pass half of a block. That bounds neither its fuel under version 6 nor its cold keys.

**Fix.** The builder judges the finished run. One that takes over half of a slot's fuel or cold keys is left out of every other block.

**Cost.** Such a settlement can wait for a block, and is then run twice.

**Test.** `settlements_that_fill_a_block_leave_every_other_one_to_transactions`, which was seen failing without the fix.
