# One address took every sign-up with concurrent requests

**Found by** a tester of the clients. It created 200 of 200 accounts.

**Cause.** The limit was what the role had left in the final state, which pending creations had not lowered.

**Fix.** An address's half is fixed at its first request of the hour.

**Cost.** None.

**Test.** `web/tests/sign-up.test.ts`, "one address gets half of the role's accounts".
