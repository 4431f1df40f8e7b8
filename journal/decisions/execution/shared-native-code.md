# A leader uses only native code that its voters have

## Problem

`attacks-on-draws.md` left one way to cost an honest leader its view. After a restart, a simulation compiled an idle contract on one producer. That leader fitted a call
with 1.2 billion fuel into its limit, the voters interpreted it, and the view was lost in 4 of 4 trials. An abandoned trial or a discarded draft has the same effect as the simulation.

## Options

Only the chosen one was built, so the others have no measurements.

| Option | Verdict |
|---|---|
| A separate code cache for simulations | Leaves abandoned trials and drafts open, and compiles busy contracts twice |
| Voters wait for their compiler | A module can take seconds, and released nodes do not wait |
| The leader runs natively and adds an estimate for the interpreter | The factor is between 1 and 5, depending on the program, so it is either unsafe or fails calls that fit |
| A producer that compiles tells the others to | Needs no wait for a rotation, but a new message, which released nodes lack, and a rate limit against faulty producers |
| **The leader interprets until the code is shared** (chosen) | Local, valid under every version, and the leader measures what the voters will do |

## Design

A run reports its fuel in modules that are not yet hot, and its block hands those reports to the engine at the seal, whether it was built or replayed. A module is *hot* once that
fuel passes the compiler's threshold, or a sealed block deploys it, or the node prefetches it at its start. Its native code is *shared* 2 slots later, plus three times this node's compile time.
Calls of shared code cost two more loads and report nothing. Replay and simulation use any native code.

That rule alone starves an honest first call above about 290 million fuel: no leader can interpret it in 250 ms, so it reaches no block and its contract never becomes hot.
But each leader gets the transaction in turn and compiles after its trial. A leader therefore lets *that transaction* use unshared code one rotation after it has stopped it.

A first guess was that this was enough. It was not: with 21 producers one stopped run books 5.25 s of lost time, which suspends its sender for about 50 s of a default lifetime of 60 s.
A transaction that was stopped once now gets one more run despite the suspension, and that run is booked too.

## Results

The reproduction ran with four producers on one busy machine, four trials for each devnet. The call executed in every trial.

| Build | Trials | Views lost | Until final |
|---|---|---|---|
| Before | 4 | The leader's in each, and its next | 2.0 s |
| Every sealed block counts | 8 | One in each of the four trials of one devnet, none on the other | 1.5 to 3.0 s |
| Only blocks since the node's start count (chosen) | 12 | None | 2.4 to 3.0 s |
| The same under versions 1 and 2 | 4 and 4 | None | 2.5 to 3.0 s |
| The same with ten producers | 2 | None | 5.5 s |

On the devnet that lost views, the call was final before a rotation had passed. The likely cause is that one producer's recovery replayed the deployments and the others' did not,
since each starts from its own checkpoint. That devnet's logs were not kept. Throughput was not measured.

## Open

These follow from the code and were not run.

- The rotation is evidence, not proof. A contract that reaches the long call only in one producer's slots, and gets itself abandoned early elsewhere, makes that producer alone compile. It needs the right to
  deploy and an idle module. A message between the producers would close this.
- More than a third of the voters can lack shared code after their restart, an eviction, or a backlog in their compilers.
