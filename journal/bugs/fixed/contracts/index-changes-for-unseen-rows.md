# An index's function can change unnoticed for values that no row has yet

Status: fixed.

**Found by** a review of the [check after the activation](../commands/index-check-misses-delay.md).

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

**Fix.** No function is compared any longer. An index has an identity that changes whenever its function can, and it
refuses reads until it has been [built for that identity](../../../decisions/tools/declared-indexes-and-defaults.md).

**Test.** `row_evolution::index_whose_function_changes_elsewhere_refuses_reads_until_it_is_built`.
