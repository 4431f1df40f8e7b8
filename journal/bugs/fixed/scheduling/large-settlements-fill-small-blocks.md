# One settlement could use up every block of a small budget

**Found by** the model that wrote the retries, from a tester's lead. Only the test below showed it, at the smallest budget. Real nodes at `--capacity 500` did not show it.

**Symptom.** Settlements with a small `max_fuel` used a whole slot's fuel at their contract's cost. Each was the first entry of its block and left no room for transactions.

**Cause.** A leader judged by `max_fuel` whether one settlement can pass half of a block. That bounds neither its fuel under version 6 nor its cold keys.

**Fix.** The builder judges the finished run. One that takes over half of a slot's fuel or cold keys is left out of every other block.

**Cost.** Such a settlement can wait for a block, and is then run twice.

**Test.** `settlements_that_fill_a_block_leave_every_other_one_to_transactions`, which was seen failing without the fix.
