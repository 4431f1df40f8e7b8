# A crash of the browser could lose a new guest's only key

**Found by** a tester of the clients, by reading.

**Cause.** The key was only in `localStorage`, which [reaches the disk late](browser-crash-pays-twice.md).

**Fix.** The page commits a copy to IndexedDB before it requests the account. The page
[restores it when it loads](guest-key-backup-not-restored.md). Removing or replacing the key removes the copy.

**Cost.** One write to disk at sign-up.

**Test.** `web/tests/guest.test.ts`, "a guest whose key a crash has lost from localStorage gets the same account, unless
it was removed".
