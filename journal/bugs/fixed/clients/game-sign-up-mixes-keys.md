# A key that was loaded during a slow sign-up was stored under the new account's name

**Found by** a tester of the pages, in Chromium. The page could use neither account.

**Cause.** The response stored its name without checking the stored key.

**Fix.** The loaded key keeps its name, and the new, empty account is dropped. Starting a session and removing a key
check the stored key too.

**Cost.** None.

**Test.** `web/tests/guest.test.ts`, "a key that is loaded during a slow sign-up keeps its account".
