# A scheduled call that used up a block's cold keys stopped the chain

**Found by** a model that tested contract execution, and its relative by one that tested the core.

**Symptom.** With `--capacity 2000`, a scheduled call read 5,000 rows and overflowed. Each leader exited with "the scheduled call … has no
receipt", again after each restart. If the call succeeded and scheduled itself again, no block had room for a transaction, so the operator
could neither pause the contract nor cancel the call.

**Cause.** A call may start while a quarter of the budget is left, and then counted against all of it. The builder marked the block as
full, and applied that to the mandatory postponement too, although replay exempts it.

**Fix.** The builder checks no room for a scheduled entry, under any version. Under version 6, scheduled entries take at most their quarter of
the fuel and the cold keys. Their bytes need no cap: a quarter and the largest receipt are less than the smallest block.

Version 5 cannot change its budget. A leader there repeats a call that would leave less than a quarter, and ends it as `time_exceeded` at the first
permitted checkpoint. Doing so in every block would mean that the call never succeeds, so it does so at every third height. Retry delays are powers of two,
so a period of 2 would meet the same call again and again.

The other entries that a block must hold are the mandatory calls, which never needed room, and the postponement of a rejected settlement, for which
the builder reserves it.

**Cost.** Under version 6 a block can do one scheduled call's work beyond its budget. Under version 5, such a call fails at a third of the heights.

**Tests.** `postponement_fits_in_a_block_whose_cold_keys_its_attempt_has_used_up` and
`scheduled_calls_that_use_all_cold_keys_leave_room_for_transactions`. Both were seen failing without the fix.
