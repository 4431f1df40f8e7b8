# An index's function can change unnoticed for values that no row has yet

Status: open.

**Found by** a review of the [check after the activation](../fixed/commands/index-check-misses-delay.md).

**Symptom.** An index changed from `price` to `price / 2` while its table was empty. The old code wrote a row before the
activation. `deploy` then failed, but the new code was active, and its index lacked the row.

**Cause.** The check compared the functions only on stored rows.

**Partial fix.** It also compares them on 256 generated rows, and a difference needs a paused contract, as a new index
does. That refuses the case above. A function that differs only for values that neither kind of row has, such as one
price, still passes, and is reported only after the activation.

**Failed attempt.** Comparing the code that the index's export reaches would miss no change of an instruction. But adding
an unrelated table and action changed 93 of its 3,008 lines of text format, because addresses of data move. An address
looks like any other constant, such as a price, so that check refuses ordinary upgrades or misses the same changes.

**Not built.** A pause for every upgrade of a contract with an index would close the gap. But only the operator and its
staff can pause, so authors could no longer upgrade such a contract as the released manual says.

**Cost.** A change that leaves all stored entries as they are now needs the pause too.

**Test.** `upgrade_checks::changed_index_function_needs_a_paused_contract` and
`known_issue_index_function_that_changes_for_one_value_needs_a_paused_contract`.
