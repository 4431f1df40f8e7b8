# A guest's key returns after `localStorage.clear()`

**Found by** the developer who fixed [removed keys](removed-guest-key-returns.md). The next load restores the key
from IndexedDB. **Remove the key** and clearing the site's data remove both copies.

**Cause.** A crash before the first write of `localStorage` to the disk leaves the same state, and then the backup is the
only copy of the key.

**Attempts.** Each would delete the only copy of a key, or miss the `clear()`:

- The public key in `localStorage` marks a removal, but `clear()` deletes that entry too.
- A marker in `sessionStorage` survives `clear()`. It also survived 3 of 3 kills of Chromium's storage process, which
  emptied `localStorage`.
- An old key could count as being on disk. But Chromium discards `localStorage` when it starts on a full disk, and
  keeps IndexedDB.
- A `storage` event without a key does identify `clear()`, but only in another open page.

So a later load cannot tell `clear()` from a loss, and keeps the key.

**Fix.** The key is in [one store](../../../decisions/tools/one-browser-store.md), IndexedDB, so nothing restores it.
`localStorage` has no entry of the game.

**Test.** `web/tests/guest.test.ts`, "the key is in one store…".
