# A crash of the browser undid "End session"

**Found by** a tester of the browser clients, who killed Chromium up to 30 s after a sign-out. The next user was signed
in, and spent that player's coins.

**Cause.** The page removed the session only from `localStorage`, which
[reaches the disk late](browser-crash-pays-twice.md). Without a full key, it cannot revoke the key on the chain.

**Fix.** It commits the public keys of the last 32 ended sessions to IndexedDB, and ends such a session again when it loads.

**Cost.** One read of IndexedDB at each load, and one write to disk at each sign-out.

**Test.** `web/tests/tabs.test.ts`, "an ended session stays ended…".
