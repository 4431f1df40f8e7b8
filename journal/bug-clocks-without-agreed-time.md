# Clocks that never agreed stall the chain, and undoing a step of all clocks halts it

Status: open.

**Found by:** a reviewer.

**How it showed:** With more than `f` clocks behind from their nodes' start, blocks lack a quorum. If every clock steps
forward, or a quorum stays ahead for 10 minutes, the repair pauses the chain for the length of the step.

**Cause:** Block time cannot go back, and a voter waits for its clock.

**Attempts:** [Holding the agreed time](bug-clock-steps-stall-chain.md) needs an earlier agreement and a clock that
still shows it. Following any `f + 1` clocks instead would let them date a block a year ahead, which halts the chain for
that year. A wrong step of all clocks looks exactly like a right one.

**Test:** `clock_steps::known_issue_clocks_that_never_agreed_stall_the_chain`.
