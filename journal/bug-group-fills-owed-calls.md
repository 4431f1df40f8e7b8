# A group's owed calls can stop the draws of a game's other players

Status: open.

**Found by** the developer who [bounded their sum](bug-owed-calls-without-bound.md).

**Symptom.** In a game that lets a player queue 84 KB of failing calls with one action, 13 accounts fill a limit of
1 MiB. With calls of 150 bytes it takes about 3,500 accounts.

**Cause.** A debtor above its limit may not draw, and only the operator can cancel a call.

**Attempts.** Each of the three possible rules was built. Counting the calls in the quota [let one player stop all
draws](bug-owed-calls-fill-quota.md), and a limit for each sender alone let storage grow without a bound. Dropping a
call loses a prize, as under protocol version 2.

**Test.** `known_issue_owed_calls_of_a_group_stop_the_draws_of_other_players` is expected to fail.
