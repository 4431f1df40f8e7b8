# A group's owed calls can stop the draws of a game's other players

**Found by** the developer who [bounded their sum](owed-calls-without-bound.md).

**Symptom.** In a game that lets a player queue 84 KB of failing calls with one action, 13 accounts fill a limit of
1 MiB. With calls of 150 bytes it takes about 3,500 accounts.

**Cause.** A debtor above its limit may not draw, and only the operator can cancel a call.

**Attempts.** Each of the three possible rules was built. Counting the calls in the quota [let one player stop all
draws](owed-calls-fill-quota.md), and a limit for each sender alone let storage grow without a bound. Dropping a
call loses a prize, as under protocol version 2.

Three more rules were rejected on paper. A rule must decide before the draw, where a group's next account looks like
any other player:

| Rule | Problem |
|---|---|
| Above the limit, stop only senders with owed calls | Each account still stores 84 KB with each such game, which is 5 GB for 60,000 accounts |
| Count the calls in the sender's storage quota | Every player would need a quota of 84 KB to draw, with the same total |
| Above the limit, let an action queue fewer bytes | The action then fails after its draw, so a group could make losses cancellable |

**Fix.** Under protocol version 5 the calls beyond the limit are [stored as a digest](../../../decisions/protocol/owed-call-digests.md),
and the limit stops no draw. Version 4 keeps the fault.

**Test.** `owed_calls_of_a_group_stop_no_other_player_and_stay_bounded`.
