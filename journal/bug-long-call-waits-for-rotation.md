# A call that is too long for the interpreter waits one rotation if its contract is not compiled

Status: open.

The work on [shared native code](shared-native-code.md) measured 5.5 s with ten producers. A deployment and a start compile the contract, so it takes an eviction or a contract that the start
left out. With ten producers, a call of 350 million fuel was final in 0.5 s after its deployment, and in 0.3 s after a restart of all. An eviction was not tried.

**Cause.** A leader uses native code only once every producer has had a turn in which to compile it.

**Why it is open.** Without the wait, voters interpret what the leader ran natively, which costs the view and cancels its draws. A shorter wait needs a message that makes
the others compile, which released nodes lack.

**Test.** `known_issue_long_draw_waits_although_its_leader_has_compiled`.
