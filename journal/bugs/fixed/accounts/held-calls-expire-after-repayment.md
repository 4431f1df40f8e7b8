# Calls that a debt had held back expired although it was repaid

**Found by** a model that tested [the policy for debts](failed-calls-build-unbounded-debt.md) on protocol version 5, which introduced it.

**Symptom.** A debt of 36 ms held back two calls. After one call had repaid all of it, or the operator had raised the allowance, both stayed pending until they expired.

**Cause.** The mempool rechecked a sender only after a bill that equalled its `max_cpu_us`, which a complete repayment does not.

**Fix.** It also rechecks an account whose allowance a block sets, and each sender in the block that has a call set aside.

**Cost.** On version 5, one pass over the calls that are set aside, for each block.

**Tests.** `calls_that_a_debt_holds_back_return_when_one_call_repays_it` and `calls_that_a_debt_holds_back_return_when_the_allowance_is_raised` failed without the fix.
