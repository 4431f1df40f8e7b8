# More than `f` clocks that are behind from their start slow the chain, or stall its launch

Status: a [stated limit](../../../docs/reference/limits.md). Release 0.4.0 (4ac163fe) has the expected-failure tests that show it.

**Found by** a reviewer.

**Symptom.** A new chain gets no block. When two of four real producers restarted after 3 s with clocks an hour
behind, 38% of the slots had a block, and all calls executed.

**Cause.** A voter waits for its clock, and a restarted one does not know for how long it was down.

**Attempts.** [The last final block bounds the clock](../fixed/consensus/undone-clock-step-halts-chain.md), which turned the stall
after a restart into that slowdown: blocks of the right clocks are still ahead of the bound by the outage. Taking
the genesis as a bound passed the test, whose genesis is new, but would start a chain that is dated in the future.
No rule can close the gap. The wrong voters see at most `2f` clocks ahead of theirs, exactly as right voters do if
`f` are Byzantine and up to `f` more are set a year ahead. Following them would date the chain a year ahead for
good.

A stopped producer [counts like a wrong clock](late-clock-beside-stopped-producers.md).

**Test.** `clock_steps::known_issue_clocks_that_never_agreed_stall_the_chain`.
