# The game kept saying that the staff had not recovered an account after they had

**Found by** a tester of the clients.

**Cause.** The sign-in form kept its error until the next submission.

**Fix.** The page ends the recovery as soon as it finds the key on the account, which hides that error.

**Cost.** None.

**Test.** `web/tests/guest.test.ts`, "during a recovery, a sign-in by name waits for the staff, and a saved key counts
as saved".
