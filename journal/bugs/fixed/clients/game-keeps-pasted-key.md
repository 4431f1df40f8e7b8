# The game kept a pasted key after its removal

**Found by** a tester of the pages, in Chromium. One click signed in again.

**Cause.** The field was not cleared if the sign-in failed.

**Fix.** It is cleared once the key is stored.

**Cost.** None.

**Test.** `web/tests/guest.test.ts`, "a pasted key leaves its field once it is stored".
