# An index missed the rows written between a deployment and its activation

**Found by** a tester of histories and exports.

**Symptom.** An index was added while its table was empty. Players wrote two rows during the deployment's delay, and
the index listed neither.

**Cause.** The check ran once, while the previous code ran until the activation.

**Fix.** A new index on an existing table needs a paused contract. A function that changes only for values that no
row has yet cannot be seen in advance, so `contract deploy` checks again after the activation, and fails if an entry
is missing. `tx submit` does not wait for the activation, and so makes only the first check.

**Cost.** The contract is paused for the delay.

**Test.** `upgrade_checks::new_index_of_an_empty_table_needs_a_paused_contract` and
`row_that_precedes_the_activation_is_checked_afterwards`.
