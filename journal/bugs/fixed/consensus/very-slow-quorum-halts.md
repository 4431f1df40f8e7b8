# Views that need over 12 s halt the chain

Status: fixed. All but the last paragraph describes release 0.4.0.

**Found by** the developer who [let views grow](../node/slow-syncs-halt-chain.md).

**Symptom.** In the simulation, four producers whose syncs take 8 s finalize no block until the fault ends. Nothing is lost.

**Cause.** The view timeout stops growing at 12 s, because it is also how long a faulty leader can hold its view.
It does not grow at all [while the clocks are split](late-clock-raises-view-timeout.md). With `f` producers down,
one wrong clock suffices: a tester got no block in 100 s with a clock 2 s ahead and round trips of 1.6 s, as with 0.3.0.

**Attempts.** That fix raised the limit from 1.5 s. No higher one was tried. Higher configured timeouts raise it.

**Test.** `known_issue_chain_continues_with_syncs_of_8_s` and
`known_issue_chain_continues_with_slow_syncs_and_split_clocks` are expected to fail.

**Fix.** [No view ends because of its duration](../../../decisions/consensus/view-deadline.md). The timeout doubles without a limit while more than `f` leaders need it, and a block that is too early is refused at once, so split clocks need no exception. `chain_continues_with_syncs_of_8_s` and `chain_continues_with_slow_syncs_and_split_clocks` are the tests.
