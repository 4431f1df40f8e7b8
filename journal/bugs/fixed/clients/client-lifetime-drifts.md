# While block time runs slow, the TypeScript client signed ever longer lifetimes

**Found by** a tester of clock faults, after an undone step of the producers' clocks. With `lifetimeSeconds: 3` and
block time 5% slow, the slots that remained at execution grew from 5 to 16 in 110 s. At 2%, the code allowed an excess of
72 s, because an observation lasts an hour. A call could then stay valid after the client has reported an unknown outcome.

**Cause.** The client counted slots in real time, and never set its estimate back.

**Failed attempt.** Each repeated call took the slot from the check of its account. That also moved the estimate
forward, and back to a block that the client already knew, which two tests in `scripted-nodes.test.ts` rule out.

**Fix.** A current node's answer with a newer block sets the estimate back. After a minute without such a node's answer,
the call is simulated like a first one. On four producers whose clocks had been 30 s ahead, 24 calls in five minutes
had 5 slots left each, where they had grown from 5 to 9. With reads delayed by 600 ms, it was at most 6 instead of 10.

**Cost.** A client whose checks always time out simulates once a minute, and can sign up to 1.2 s too long.

**Test.** `sdk/typescript/tests/double-payments.test.ts`, "a repeated call keeps its lifetime while block time runs
slow…".
