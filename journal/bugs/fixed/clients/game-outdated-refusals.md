# The game showed a refusal after its cause had ended

**Found by** a tester of the pages, in Chromium. It did so after a session's renewal, and after a pause that had made a
purchase expire.

**Cause.** Only a click cleared the failure, and the check for a pause ignored an expiry's cause.

**Fix.** The approval request clears it, and the check reads the cause.

**Cost.** None.

**Test.** `web/tests/game-faults.test.ts`, "the refusal of an expired session is not shown after its renewal", and
`web/tests/messages.test.ts`.
