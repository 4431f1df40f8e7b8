# A call is sent without a backup in a browser that denies IndexedDB

**Found by** the developer who fixed [aborted writes](aborted-write-counts-as-saved.md). The call is then only in
`localStorage`, so a crash of the browser within seconds and a second click can pay twice. It also happened if IndexedDB
failed to open or failed after the claim. A tester of the clients created a guest on a full disk, whose key a normal exit
of Chromium then lost.

**Cause.** Every database that did not open counted as denied. The backup is written once other tabs can find the call,
so its failure was ignored.

**Partial fix.** Only a missing `indexedDB`, a `SecurityError` or an `InvalidStateError` is a denial. Any other failure
stops a call with `storage_failed`, and a sign-up before its request. Other tabs wait 6 s before they send a call, so a
write that fails within 3 s withdraws it, as a refusal does. After a later failure, the tab repeats the write and sends
nothing until it succeeds, but another tab can send the call.

**Rejected.** With the backup written first, a tab that closes during the write leaves a call that open tabs do not see
and that the next load sends, which pays twice without any fault. A browser that denies IndexedDB has no storage whose
write can be awaited, and refusing its calls would break pages that work with release 0.3.0.

**Cost.** A page whose IndexedDB is damaged sends no calls until the site's data is cleared. A loaded key or a recovery
key still has no backup if only its own write fails; the player has the former, and can make the latter again.

**Fix.** The browser has [one store](../../../decisions/tools/one-browser-store.md), IndexedDB. Without it, a call fails with
`storage_failed` unless the application passes `storage`, and the game does not start.

**Test.** `web/tests/tabs.test.ts`, "a call is not sent if…".
