# A pending allowance or quota from `tx sign` can undo a later one

**Found by** reading. It is what remains of [pending restrictions](pending-pause-or-restriction.md).

**Symptom.** A signed `set_allowance` or `set_quota` is delayed, and the operator sets another value meanwhile. If it
arrives before its expiry, it overwrites that value, also under protocol version 4.

**Cause.** `tx sign` attaches no base to these two actions.

**Failed attempt.** With a base, a batch that creates an account and then sets its quota and allowance lost both
changes as `stale_account_change`, because all lines are signed before the first one runs. Release 0.3.0 runs that
batch, and `signed_batch_creates_an_account_and_sets_its_limits` now covers it. Predicting the base from earlier lines
would assume an order of execution that the chain does not promise.

**Fix.** Under protocol version 5 a change names an [observed slot](../../../decisions/protocol/change-slots.md), which
does not depend on the account's contents, so `tx sign` attaches it to every change. Version 4 keeps the fault.

**Test.** `signed_allowance_undoes_no_later_change`.
