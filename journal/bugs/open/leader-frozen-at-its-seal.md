# A leader that freezes at its seal delays a transaction beyond 900 ms

Status: open. With this load, the assertion contradicts the promise on draws.

**Symptom.** In the simulation, a leader that freezes within 30 ms before its seal or 1 ms after it delays the slot's first transaction
by 924 to 990 ms. Release 0.4.0 stayed within 900 ms. The other phases do so again.

**Cause.** That transaction has waited 500 ms at the seal. The promise lets a leader pause for 300 ms, since a CPU limit can do that after a losing draw.
The next leader then needs 106 to 146 ms for the transactions that wait, and the voters as long, side by side. That is 906 ms before
any vote, and before the two ticks of 20 ms that the measurement of silence needs.

**Options.** None was built, because each helps only this test's load:

| Option | Why not |
|---|---|
| Give a leader up sooner while it has not drawn | A game's block draws in its first milliseconds. To exclude a race, the first draw would also have to wait for a quorum's acknowledgement |
| Let the next block take only the oldest transactions | It makes a block small just when there is a backlog |

**Tests.** `known_issue_leader_that_stops_in_any_phase_of_its_slot_delays_no_transaction_beyond_900_ms` is expected to fail. The test beside it
allows 1 s in those phases.
