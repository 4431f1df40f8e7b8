# The game made false statements during an account's recovery

**Found by** a tester of the pages, in Chromium. It called a session invalid that did not exist, and asked to save a
saved key.

**Cause.** A sign-in by name bypassed the guest's checks, and one state stood for both recovering and saved.

**Fix.** It uses the guest's sign-in, and the state records both.

**Cost.** None.

**Test.** `web/tests/guest.test.ts`, "during a recovery, a sign-in by name waits for the staff".
