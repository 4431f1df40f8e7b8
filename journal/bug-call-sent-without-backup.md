# A call is sent without a backup if IndexedDB does not open, or fails after the claim

Status: open.

**Found by** the developer who fixed [aborted writes](bug-aborted-write-counts-as-saved.md). The call is then only in
`localStorage`, so a crash of the browser within seconds and a second click can pay twice. A guest's key likewise has no
backup if IndexedDB does not open, or if the write of a loaded key or a recovery key fails.

**Cause.** The backup is written once other tabs can find and send the call, so its failure is no longer a safe refusal.
A database that does not open counts as denied by the browser, where release 0.3.0 works.

**Attempt.** The check of the claim, which is written first, covers only a fault that has begun by then.

**Test.** `web/tests/tabs.test.ts`, "known issue: a call is sent if…".
