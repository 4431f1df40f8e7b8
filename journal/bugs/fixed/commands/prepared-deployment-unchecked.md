# A prepared deployment was not checked after its activation

**Found by** a review of the fix for unchecked upgrades.

**Symptom.** `tx submit` exited with 0 although the old code had written a row, after the check, that the new index
lacked. `contract deploy` reported it.

**Cause.** Only `contract deploy` waited for the activation and checked again.

**Fix.** `tx submit` and `contract call system deploy` share that step. `tx send`
[got it later](sent-deployment-unchecked.md).

**Cost.** Both commands return `deployment_delay_slots` later.

**Test.** `row_that_precedes_the_activation_of_a_prepared_deployment_is_checked_afterwards`.
