# A call that was too long for the interpreter waited one rotation if its contract was not compiled

**Found by** the work on [shared native code](../../../decisions/execution/shared-native-code.md).

**Symptom.** With ten producers, a long draw of a contract that the start had left out was final after 5.5 s, in 8 of 8 trials.

**Cause.** A leader used native code only once every producer had had a turn in which to compile it.

**Fix.** With its seal, a leader names up to eight modules of the calls that it had to stop, and every producer
compiles them as after a deployment. The same calls were final after 1.5 s, in 8 of 8 trials.

**Cost.** A new message, which nodes of release 0.3.0 drop. They interpret such a call, which can cost a view if they
are over a third of the producers. A module that is too expensive to compile ahead of its calls, which only earlier
protocol versions accept, still takes a rotation.

**Test.** `long_draw_runs_at_the_first_trial_of_a_leader_that_was_asked_to_compile`.
