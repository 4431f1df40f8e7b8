# A backlog of scheduled calls used a leader's whole storage budget

**Found by** a model that tested the core.

**Symptom.** On disks with syncs of 125 ms, a sole producer left all transactions out for up to 20 blocks.

**Cause.** The rules give scheduled calls a quarter of their budgets. The leader's own budget for the disks is far smaller, and optional calls could use all of it.

**Fix.** They stop at a quarter of every budget.

**Cost.** Where the disks limit a block, a backlog drains at a quarter of their rate.

**Test.** `optional_scheduled_calls_get_a_quarter_of_the_storage_budget`.
