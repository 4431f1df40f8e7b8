# Sign-up answered invalid requests with undocumented statuses

**Found by** a tester of the clients. It sent 413, 415 and 422.

**Cause.** The JSON extractor chose them.

**Fix.** They are 400.

**Cost.** None.

**Test.** `web/tests/sign-up.test.ts`, "every invalid request gets 400".
