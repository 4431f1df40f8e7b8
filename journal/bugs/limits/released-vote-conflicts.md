# An emptied producer can sign a nullify vote that conflicts with its lost finalize vote

Status: a [stated limit](../../../docs/reference/limits.md). Release 0.4.0 (4ac163fe) has the expected-failure tests that show it.

**Found by:** the model check of the [rejoin gate](../../decisions/consensus/rejoin-gate.md).

**How it showed:** Only in that model. The same model shows that no view is then both finalized and nullified, so no
block is lost; the producer counts as one of the `f` faults. The runbook said that it never votes twice, and is
corrected.

**Cause:** The producer alone may have assembled the notarization and voted to finalize. With its disk lost and that
vote delayed, all replies equal those of a run in which it had not.

**Attempts:** Never releasing the vote halts the chain for good if it needs that producer, as
`never_releasing_a_nullify_vote_deadlocks` shows. No rule has both properties.

**Test:** `gate_model::checks::known_issue_emptied_producer_can_sign_a_conflicting_vote`.
