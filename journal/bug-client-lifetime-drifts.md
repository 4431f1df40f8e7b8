# While block time runs slow, the TypeScript client signs ever longer lifetimes

Status: open.

**Found by** a tester of clock faults, after an undone step of the producers' clocks. With `lifetimeSeconds: 3` and
block time 5% slow, the slots that remained at execution grew from 5 to 16 in 110 s. At 2%, the code allows an excess of
72 s, because an observation lasts an hour. A call can then stay valid after the client has reported an unknown outcome.

**Cause.** The client counts slots in real time, and never sets its estimate back.

**Attempt.** Each repeated call took the slot from the check of its account, unless that node was stale or behind. That
gave the right expiry at a scripted node, but failed two tests in `scripted-nodes.test.ts`, "is signed again if its
estimated expiry has already passed" and "counts its expiry on the monotonic clock…". They expect the estimate to stand
although their node reports another slot. It was undone without a run on a real chain, and should work with tests whose
checks get no answer.

**Test.** `sdk/typescript/tests/double-payments.test.ts`, "known issue: a repeated call keeps its lifetime while block
time runs slow".
