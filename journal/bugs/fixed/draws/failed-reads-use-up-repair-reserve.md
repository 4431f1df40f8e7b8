# The reads of failing settlements used up the reserve for their repair

**Found by** a model that tested [the reserve](failed-tickets-block-their-repair.md) of protocol version 6, before its release.

**Symptom.** A contract had 10 s of allowance and a settlement that looped while it read rows. 5,500 tickets, and then one every 5 s, kept its allowance at 0, so six deployments of the repair were refused.

**Cause.** Below its reserve, a contract gave no further fuel, but still paid for the cold keys of every first attempt.

**Fix.** Below the reserve it pays only for attempts that execute. A failed one costs it nothing, as when it has no allowance at all.

Refusing all resources below the reserve was not chosen: players can keep a sponsor there, and its larger prizes would wait for good. Settlements that execute can therefore still use the reserve, as sponsored calls can.

**Cost.** The cold keys of such a failed attempt are unpaid. Its prepaid `max_fuel` bounds them.

**Test.** `resources_of_failed_attempts_leave_the_allowance_for_a_repair` failed without the fix. The audit's checker models the rule.
