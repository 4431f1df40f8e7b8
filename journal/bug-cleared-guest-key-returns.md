# A guest's key returns after `localStorage.clear()`

Status: open.

**Found by** the developer who fixed [removed keys](bug-removed-guest-key-returns.md). The next load restores the key
from IndexedDB. **Remove the key** and clearing the site's data remove both copies.

**Cause.** A crash before the first write of `localStorage` to the disk leaves the same state, and then the backup is the
only copy of the key.

**Attempt.** The public key in `localStorage` marks a removal, but `clear()` deletes that entry too.

**Test.** The known issue in `web/tests/guest.test.ts`.
