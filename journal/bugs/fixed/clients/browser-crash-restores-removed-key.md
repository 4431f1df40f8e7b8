# A crash of the browser could bring back a guest's removed key

**Found by** a tester of the clients, by reading. On a shared device, the next player would get the account.

**Cause.** The removal was only in `localStorage`, which [reaches the disk late](browser-crash-pays-twice.md).

**Fix.** The page records the removed public key in IndexedDB, and removes that key again when it loads.

**Cost.** One read of IndexedDB when a guest loads the page.

**Test.** `web/tests/guest.test.ts`, "a removed key stays removed if a crash has brought it back into localStorage".
