# A player can leave the resources of one call unpaid with each sponsor

Status: open.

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

**Test.** `known_issue_player_that_leaves_a_sponsor_leaves_its_last_call_unpaid` is expected to fail.
