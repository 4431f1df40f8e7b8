# Any failed settlement destroyed its ticket

**Found by** a model that tested as a game studio. The overflow was known from the release check of 0.5.0, which had weakened P4 for it.

**Symptom.** The stake stayed taken, and nothing was owed. With 1.5 times the fuel that `TestChain` showed, 60 of 60 settlements on an empty indexed table were lost.

**Cause.** Version 5 removes a ticket whatever its outcome. The first write of an indexed table also stored the index's progress, which `TestChain` had always done before,
and `contract deploy` had not.

**Fix.** Version 6 [keeps and retries the ticket](../../../decisions/protocol/ticket-retries.md), and lets the contract pay for fuel beyond `max_fuel`. `contract deploy` sends one build
transaction for an empty indexed table. Under version 5, leaders leave out a settlement that runs out of fuel in the minute after an activation, until that transaction has run. Any other failure
still loses the ticket there.

**Cost.** A new transaction format, and one more transaction for each empty indexed table in a deployment. The decision has the rest.

**Tests.** `every_stake_is_paid_once_through_upgrades_pauses_and_shortages`, `failed_settlement_is_retried_with_the_same_draw_until_an_upgrade_repairs_it`,
`overflowing_settlement_writes_nothing_and_its_postponement_follows_it`, `delay_by_leaders_changes_neither_the_order_nor_the_draws_of_attempts` and
`failed_ticket_is_listed_survives_upgrades_and_is_paid_after_a_repair`.
All but the last were seen failing without the fix.
