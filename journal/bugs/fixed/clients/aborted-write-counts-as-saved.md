# While IndexedDB aborted its writes, calls and new guest keys had no backup

**Found by** a review of the browser's storage. With aborted writes in Chromium, a call was sent and a guest account
was created. A crash of the browser could then lose the pending call or the key.

**Cause.** The callers treated an aborted write like a browser that denies IndexedDB, and continued.

**Fix.** The two have different results. A call whose claim is aborted throws `storage_failed` before it is stored, and
the sign-up stops before its request. [Other failures](call-sent-without-backup.md) remain.

**Cost.** A page sends no calls while its disk or quota is full, including the revocation of a session key.

**Test.** `web/tests/tabs.test.ts`, "a call is not sent if…", and `web/tests/guest.test.ts`, "no account is created
until…".
