# Settlements escaped the quota, the prices and the shares of a block

**Found by** a model that tested contract execution.

**Symptom.** A quota of 100 KB stored 128 MB. Events cost 81 times less than in a call. At `--capacity 8000`, one account's tickets took 92% of each block.
A game of 410 KB could not pay through a token of 260 KB.

**Cause.** A limit that failed a settlement would have lost its stake, so none applied, and only fuel was prepaid. Leaders balanced settlements against transactions by time alone.
The budget of modules started before the game's own was entered.

**Fix.** Under version 6 a ticket [survives a failure](../../../decisions/protocol/ticket-retries.md). A settlement therefore fails above the quota, and its contract pays the ordinary prices beyond
the prepayment. The budget of modules starts at its calls. Under both versions, a leader gives settlements at most half of each budget that it has released. A settlement that alone passes
that half is only in every other block. Version 5 keeps the quota and the prices as they were, since leaving such settlements out would only block the contract's queue.

**Cost.** A backlog of settlements drains at half of a block's budget, also when no transaction waits. A contract needs allowance for large settlements.

**Tests.** `settlements_pass_the_storage_quota_by_one_action_and_the_others_wait`, `contract_pays_for_the_bytes_and_the_fuel_beyond_the_prepayment`,
`settlement_beyond_its_prepayment_waits_for_the_contracts_allowance`, `own_module_of_a_settlement_does_not_count_against_its_calls` and `one_kind_of_entry_gets_half_of_each_released_budget`.
All but the last were seen failing without the fix.
