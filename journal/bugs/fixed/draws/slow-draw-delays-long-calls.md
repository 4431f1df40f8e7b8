# Between distant producers, a slow draw delays the long calls of other little-used actions

It remains of [the starvation that a tester of the core found](../scheduling/slow-call-starves-long-calls.md), whose file has the bounds.

**Cause.** A leader whose turn starts late can run a long call only by risking a late block, and it stops doing so after one such block.

**Attempt.** Slow runs withdrew the trust only from their own contract, until a second contract had one. Another
contract's long draw was then in the next block. But a group with two contracts made two blocks of 80 late instead
of one, which `group_that_abuses_trust_makes_one_block_of_80_late` forbids, and then delayed the others as before.
A late block delays every player, so the change was undone.

**Why no policy has both properties.** After a slow draw, take two histories. In one, an honest player calls a new
contract with a large reservation. In the other, a new account of the group does, and its contract is slow only
after a real draw. Both runs are equal up to the draw, and after it the leader cannot stop either without cancelling
it. A trial with another seed does not separate them: a contract that is slow for half of its draws passes half of
the trials, and the group can send any number of calls. A leader that runs the honest call at once so gives the group
a late block for each new contract.

**Fix.** See [no time stop after a draw](../../../decisions/scheduling/no-time-stop-after-a-draw.md). A draw that overruns its leader's plan now puts its own contract in debt, and withdraws no trust from other draws. The argument above
still holds, but its price changed: under protocol version 5, a new contract's slow draw is bounded by its draw limit, and a group's share by a common debt.
A contract without a limit, which the operator trusts, still delays other long draws at distant leaders, as does a group while the common debt is exceeded.

**Test.** `slow_draw_within_the_default_limit_delays_no_other_draw_at_a_distant_leader`.
