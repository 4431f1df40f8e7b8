# The game sent part of a secret key to the node as an account's name

**Found by** a tester of the pages, in Chromium. 32 digits appeared in a request's path.

**Cause.** The check for key material came after the lookup.

**Fix.** Text of 16 or more hex digits is not looked up.

**Cost.** An account with such a name signs in with `@` before it.

**Test.** `web/tests/guest.test.ts`, "part of a secret key is not sent as an account's name".
