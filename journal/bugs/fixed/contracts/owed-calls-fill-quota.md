# One player's owed calls stopped every player's draws

**Found by** a tester of accounts and rights.

**Symptom.** 658 owed calls, for 6 ms of allowance, filled a game's quota.

**Cause.** Owed calls counted against the debtor's quota, above which it makes no draws.

**Fix.** Protocol version 4 counts them for each debtor and sender, and stops only that sender's draws above 32 KiB.
A limit for each sender within the quota would still let a few accounts fill it.

**Cost.** A protocol version, and one more state read at each first draw, which was not measured. The sum needs
[a limit of its own](owed-calls-without-bound.md).

**Test.** `owed_calls_stop_only_the_draws_of_their_sender`,
`calls_from_before_and_after_version_4_free_what_they_counted`.
