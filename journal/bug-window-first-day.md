# An account or a role can use nearly two allowances in 24 hours

Status: open.

**Found by** a review of the promises.

**Symptom.** An idle account spends its whole allowance, and then what refills during the day.

**Cause.** The window decays, as the requirement that an allowance refills asks. It is not a sliding sum.

**Attempts.** None. A sliding sum needs each account's charges of a whole day in the state, where the window has one
number. Halving the burst or the refill would refuse accounts that are within their allowance.

**Test.** `known_issue_first_day_admits_more_than_one_allowance` is expected to fail.
