# After a crash, the game did not show a guest's backed-up key, and then deleted it

**Found by** a tester of the browser clients, who killed Chromium after a sign-up and a purchase. The page showed no
account, and loading another key deleted the backup without a question. On a shared device it showed the previous
guest, and removing that key deleted the new guest's backup.

**Cause.** Only a sign-up read the [backup](browser-crash-loses-guest-key.md), and its one record held either a
new key or a removed one.

**Fix.** Every change commits the key, the account and the state to IndexedDB, with the last 32 removed public keys.
When the page loads, it restores them if `localStorage` has no key or a removed one, whose session it also ends. A
sequence number was rejected: a page of release 0.3.0 stores none, so an older backup would replace that page's key.

**Cost.** One read of IndexedDB at each load, and one write to disk for each change. At first,
[a removed key could return](removed-guest-key-returns.md).

**Test.** The last two tests of `web/tests/guest.test.ts`. "A guest whose key a crash has lost from localStorage…"
expects the account without a second sign-up.
