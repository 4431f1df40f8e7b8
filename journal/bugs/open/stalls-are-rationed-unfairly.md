# Other contracts' stalls hold back large draws, and some stalls are not rationed

Status: open. No fix was built.

**Found by** models that tested draws.

**Symptom.**

1. Once several contracts have stalled, a reservation of 8 to 16 million fuel waits in every contract with the default limit, also in one that has never stalled.
2. Calls without a draw that read rows which only the leader has cached cost 9 of 74 slots in the simulation, against a bound of 5%.

**Cause.** The common debt cannot tell an honest contract from the next one of a group, since each contract is its own account and cheap calls can earn any record. A leader times a call with its own caches, and no debt counts
a voter's time for a call without a draw.

**Measured.** For 654 s, 24 contracts drew with 13.8 million dependent loads after each loss, on four producers that shared six busy cores. Finality was late for 12.8 s, or 2%, and for at most 1.5 s at once. 9 of 84 calls
expired. That host's loads are faster than the minimum hardware's, so this does not confirm the bound there.

**Not tried.** Voters could report the pages that each call made them read.

**Tests.** `slow_draws::known_issue_stalls_of_other_contracts_hold_back_no_large_reservation` and `draws::known_issue_rows_that_only_the_leader_has_cached_cost_under_a_twentieth_of_the_slots`.
