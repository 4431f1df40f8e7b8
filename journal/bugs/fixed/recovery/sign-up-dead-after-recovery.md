# After a recovery, the sign-up service answered 503 until the chain regained its height

**Found by** a tester of the clients. A new client worked meanwhile.

**Cause.** Its client's minimum height was that of the abandoned branch.

**Fix.** When the first read of a sign-up fails or takes 2 s, the service connects with a new client.

**Cost.** None.

**Test.** `web/tests/sign-up.test.ts`, "the service works on after a recovery has lowered the chain's height".
