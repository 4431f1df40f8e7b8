# Totals by action give the bill of several calls to the last

**Found by** the author of [several calls](../../../decisions/protocol/several-calls.md), who left it as a limit.

**Cause.** A transaction has one meter and one bill, and totals were keyed by its last call.

**Fix.** Each sequence of actions has a total of its own, with `leading_calls`. A bill for each call was rejected: the resource charge and the
signature belong to no call, and it would change every receipt.

**Test.** `commands_send_prepare_sign_replay_and_export_several_calls`, which failed without the fix.

**Cost.** Several totals can have one `contract` and `action`. Earlier clients add them up, as before.
