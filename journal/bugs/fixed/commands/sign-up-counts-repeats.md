# A repeated sign-up request used up its address's limit

**Found by** a tester of the clients. Six requests for one key exhausted a limit of three.

**Cause.** Each request was counted and sent, and no count was returned.

**Fix.** Requests for one name wait for one creation. The limit counts names, and returns one only after a final failure
or the expiry.

**Cost.** None.

**Test.** `web/tests/sign-up.test.ts`, "concurrent requests for one key create and count one account".
