# Many accounts could store owed calls without a bound

**Found by** a tester of draws and charges, by reading protocol version 4 before its release.

**Symptom.** Each account could make a game with a quota of 100,000 bytes store 84 KB with one action.

**Cause.** The [limit for each sender](owed-calls-fill-quota.md) replaced the quota, and nothing limited the sum.

**Fix.** The state holds each debtor's total, which may reach its storage quota or 1 MiB, whichever is more. Above
half of that, only senders without owed calls can draw. An account thus gets only one action's calls into the second
half, and stopping everybody's draws with calls of 150 bytes takes about 3,500 accounts. Counting the calls in the
storage usage again would let them fail the game's other actions too.

**Cost.** One more record for each debtor. A first draw reads it in place of the sender's, so the draws of one game
run serially while their calls fail. A game that lets a player queue the largest calls can be stopped by 13 accounts,
until the operator raises its quota or cancels the calls.

**Test.** `owed_calls_of_all_senders_stay_within_the_debtors_limit`.
