# Sign-up refused an address for up to an hour after the role's limit was raised

**Found by** a tester of the clients' fixes. The eleventh player got 429 with 1,990 accounts left.

**Cause.** The service computed an address's limit once, at its first request of the hour.

**Fix.** It keeps only the role's use at that request, and computes the limit from the current daily limit.

**Cost.** None.

**Test.** `web/tests/sign-up.test.ts`, "an address's limit follows a raised limit of the role".
