# An idle account can use nearly two allowances in 24 hours, which is the required behaviour

**Found by** a review of the promises, which took it for a bug.

**Symptom.** An idle account or role spends its whole allowance, and then what refills during the day.

**Why it is no bug.** The requirement is "a CPU allowance that refills over a rolling 24-hour window", whose "usage
windows decay using block timestamps". Its arithmetic, a cap times 172,800 blocks times a precision of 1,000, is that
of a decaying sum. Under every such rule, an idle account can spend its allowance `A` at once, since it has used nothing.
If the usage then decays by any `d > 0` before the day ends, the account is within its allowance when it spends `d`,
and has used `A + d`. Only a rule under which nothing decays for 24 hours avoids that, and it contradicts the requirement.

**Change.** None. The [manual](../../../../docs/reference/billing.md#the-usage-window) states the bound.

**Cost.** None, because no code was changed.

**Test.** `first_day_admits_the_allowance_and_at_most_one_refill` checks that a greedy account gets its allowance and
the linear refill, and no more.
