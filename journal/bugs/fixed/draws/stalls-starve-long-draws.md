# The stalls of a group of contracts make the long draws of all others expire

Status: fixed for the contracts whose draw limit is absent or above the default.

**Symptom.** A deployer had 15 contracts. Every nine seconds, 60 cheap calls proved the action of the next one, and up to four calls of it then
ran 4 million slow loads after a draw. All 7 `arcade` battles of 2,000 or 20,000 rounds expired, during that time and in the following minute. A battle of
200 rounds ran, and before the group one of 20,000 took 0.5 s.

**Cause.** While the chain's debt for stalls exceeded 1 s, leaders planned every contract as the slowest code, so a reservation above 8 million fuel waited.
Proven actions are exempt up to 4 s. One stall of theirs every 12.5 s therefore kept the debt between the two levels, where only the group can add to it.

**Fix.** Those contracts have a common debt of their own, and only that holds them back. Their stalls also count in the debt of all contracts, which
holds back the others. Exempting them altogether would have removed the bound on finality from every contract of an earlier version. One level for all
actions would only have let a long draw race the next stall.

With the fix and 12 contracts, all 6 long battles ran, within 0.5 to 1.7 s.

**What remains.** Such a group can still hold back reservations of 8 to 16 million fuel in other contracts with the default limit. Before version 5
no contract has a limit, so it can hold back any.

**Test.** `stalls_of_limited_contracts_are_rationed_and_hold_back_no_unlimited_contract`. It fails with one common debt, and with none for the group.
