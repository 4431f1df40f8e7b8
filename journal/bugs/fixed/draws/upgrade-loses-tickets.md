# An upgrade forfeited the pending tickets

**Found by** a model that tested as a game studio.

**Symptom.** `contract deploy` accepted an appended argument, a new index, or any change of a contract with a computed index. The tickets around the activation then failed as
`invalid_arguments`, `reservation_exceeded` or `index_incomplete`, 9 to 20 of them at 20 purchases a second. Pausing first did not help.

**Cause.** A ticket runs the active code, nothing listed tickets, and indexes are built after the activation.

**Fix.** Under both versions, leaders take no commit in the 10 slots before an activation, and leave out a settlement that scans an incomplete index. The hold
precedes any draw of the transaction. `contract deploy` reads the new route for pending tickets, and refuses code that cannot decode one that waits.
A block must hold a scheduled call, so under version 6 its commit fails as `upgrade_pending` and is attempted again. Under version 5 the command refuses a changed action while a call is about to be due.
Whatever slips through, such as a halt during the whole delay, [stays pending](failed-settlement-loses-stake.md) under version 6.

The first version of the check took every ticket of the last 10 slots for an ordinary one. A tester lost 1,257 of a fresh backlog of 10,000 under version 5. The command now watches the listed tickets for 4 slots, and
counts those that remain as waiting. Only the tester's script shows that; no test builds such a backlog.

**Cost.** Commits wait for up to 5 s at each upgrade. A contract's tickets wait while one of them needs an index that is being built.

**Tests.** `leader_holds_commits_until_an_upgrade_is_active`, `settlements_wait_in_their_order_while_an_index_is_incomplete`,
`every_stake_is_paid_once_through_upgrades_pauses_and_shortages` and `failed_ticket_is_listed_survives_upgrades_and_is_paid_after_a_repair`.
All but the last were seen failing without the fix.
