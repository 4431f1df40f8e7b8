# After a crash, a slow disk made the browser's backups count as empty

**Found by** a tester of the browser clients, who killed Chromium and restarted it with syncs of 4 s. The game offered
a new account, which overwrote the guest's only key, and an undecided transfer was paid again.

**Cause.** Every access to IndexedDB ended after 5 to 10 s as if it had succeeded.

**Fix.** The backups have no timeout. Only the tabs' claims keep it, because `localStorage` has the entry by then.

A tester of this fix then blocked one tab's calls with another's `alert()`, which held a transaction open. The outbox's
transactions now end without their page.

**Cost.** The game's start and each call wait for as long as IndexedDB does. A tab that stops while it creates a
database, or within a transaction of the game's keys, still holds up the others until it continues. A browser that denies IndexedDB still works without that backup.

**Test.** `web/tests/tabs.test.ts`, "a call after a crash waits for the backup…" and "a dialog after…".
