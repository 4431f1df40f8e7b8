# A removed guest key came back from its backup

**Found by** a review of the [backup](guest-key-backup-not-restored.md). In Chromium, the key returned at the next
load if it was removed as a page of release 0.3.0 does it, or if the removal's write to IndexedDB failed. The next user
of a shared device then had the account.

**Cause.** A key that was only in the backup always counted as lost in a crash.

**Fix.** The page writes the public key to `localStorage` after the key, and removes it only once the backup is gone.
No crash leaves it without the key, so the next load completes the removal.

**Cost.** `localStorage.clear()` still looks like a crash. The manual of 0.3.0 names no entry and no way for a program
to remove the key, the pages never call it, and clearing the site's data removes both copies.

**Test.** `web/tests/guest.test.ts`, "a removed key stays removed if…".
