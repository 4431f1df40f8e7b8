# Failed calls build a debt that never decays

**Found by** a model that tested accounts and rights.

**Symptom.** 1,000 calls of a session key with a `max_cpu_us` of 100 each failed on entering a second large module. They were billed
2% of the allowance and left 17 allowances in `unpaid_us`, so every draw failed and every bill was its whole limit, also after a recovery.
In plain use, one win left 36 ms on an allowance of 30 ms. Every suggested limit then exceeded the allowance, for good.

**Cause.** `unpaid_us` was a second account of usage, which the allowance did not limit and time did not reduce.

**Options.**

| Option | Verdict |
|---|---|
| Do not charge for the module that ends the run | The node has loaded it by then, so that work would be free. It leaves the debt of a win |
| Count `unpaid_us` against the allowance, and let it decay | That is a usage window with a second field, and reservations would still have to cover it |
| Charge it at once, as for a sponsor | Chosen. The payer pays the same total, and the window's bound and decay apply |

**Fix.** In version 6 every payer has [overdrafts](../../../decisions/protocol/sponsor-overdrafts.md). An account's first bill drops what version 5
left unpaid: moving it into the window would charge what no receipt shows, and collecting it would keep the account locked.

On version 5, admission and leaders refuse a call with a low limit while the debt exceeds half of the allowance, so further calls repay and the allowance
stops them. If the debt takes the suggested limit above the allowance, the suggestion repays only that half. A draw then fails before it draws, until the debt is repaid.

**Cost.** Under version 6, an unsponsored receipt's `charged_us` can exceed its `max_cpu_us`. A call that fails as `resources_exceeded` usually does so by a few
microseconds. A program with a fixed low limit gets `unpaid_charges` on version 5 while its account has a large debt.

**Tests.** The four of `crates/chain/tests/chain/debts.rs`. Each failed without the fix.

**A regression of the fix.** A model that tested it found that calls which were admitted before the debt arose stayed pending on version 5, and that their bills blocked
`remove-key`. The mempool now sets them aside, as after a ban. `calls_that_a_new_debt_holds_back_release_their_bills_under_version_5` failed without that.
