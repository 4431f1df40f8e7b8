# The game explained denied storage and outages wrongly

**Found by** a tester of the pages, in Chromium. It threw without storage, described a sign-in as a purchase, and said
that dead nodes were catching up.

**Cause.** These cases had no message of their own.

**Fix.** They have one. The sign-up service marks its `not_ready` with `is_unreachable`.

**Cost.** None.

**Test.** `web/tests/messages.test.ts`, and `web/tests/guest.test.ts`, "the game explains that the browser denies it
storage".
