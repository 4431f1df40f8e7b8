# A player can leave the resources of one call unpaid with each sponsor

**Found by** a tester of accounts and rights.

**Symptom.** Five sponsored calls and one of the player's own used 19,269 µs of resources, and were billed 7,529 µs.

**Cause.** Resources after a draw can exceed `max_cpu_us`, and only the next call of the same sponsor and player
collects the excess.

**Attempts.** The call's own bill may not exceed `max_cpu_us`, and failing the call cancels its draw. Three other
ways to collect the excess were implemented and run against the tests of sponsors. None was adopted.

| The excess goes to | Result |
|---|---|
| The sponsor's own `unpaid_us` | The test below still fails. Only a sponsor that sends calls pays, so even a returning player's excess goes unpaid |
| The player's own `unpaid_us` | The test below passes, but a player without an allowance then never pays, so the excess of every call goes unpaid, not only that of the last |
| The sponsor's window, at once | Nothing stays unpaid, but the sponsor is charged more than `max_cpu_us`, more than any receipt shows, and possibly more than its allowance |

A fourth attempt prevented the excess: a reservation failed unless `max_cpu_us` covered the cold keys that its fuel
could read. The lowest limit of the arcade's `roll` rose from 42 to 1,087 µs, and 42 of 225 tests of the chain failed.
That still leaves deep keys unpaid. Covering those too took 122,047 µs, and a reservation of 500,000 fuel took 198,888 of
the 200,000 µs that a call may have, so no larger game could draw. It was undone.

**Why no other way remains.** Once the resources after a draw exceed `max_cpu_us`, the call fails, which cancels a loss;
or it is charged more than its signed limit; or a later transaction pays. If that is the same player's, the player
need not send it. If it is another's, one player raises other players' bills. So the excess must be impossible before the
draw, which the fourth attempt priced. A contract that declared its resources would need less, but no existing one
does, and exceeding the declaration would pose the same choice. The loss is one call's resources for each player and
sponsor, because that pair cannot draw again until it has paid.

**Fix.** Protocol version 5 takes the third way and shows it in the receipt, as an
[overdraft](../../../decisions/protocol/sponsor-overdrafts.md). Versions 3 and 4 keep the fault.

**Test.** `sponsor_is_charged_at_once_for_the_resources_beyond_the_bill`.
