# A new guest account overwrote the only copy of another guest's key

**Found by** a tester of the clients. Chromium started on a full disk, discarded `localStorage` and could not open
IndexedDB. The game offered a new account, and once the disk was freed, that click replaced the old key's backup. A kill
of Chromium's storage process had the same effect on an open page.

**Cause.** The page read the backup once, counted a failed read as empty, and then decided from `localStorage` alone.

**Fix.** A sign-up, a loaded key and a recovery first restore the backup, and stop if it is unreadable. A sign-up that
finds a guest creates no account, and the other two ask before they replace its key.

**Cost.** No key can be loaded while IndexedDB fails.

**Test.** `web/tests/guest.test.ts`, "a new account does not overwrite a backup…" and "a loaded key replaces one…".
