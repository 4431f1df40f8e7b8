# A key that replaced another on a full disk had no backup, and the page showed no error

**Found by** two testers of the browser's backups.

**Symptom.** "I lost my key" ran on a full disk, and the staff recovered the account. After a crash the page had the previous
guest's key, and removing that deleted the recovered one (3 of 3 runs).

**Cause.** `replaceGuest` ignored the result of the backup's write. That write would have listed the previous key as removed, and
the later one that overwrote its backup did not.

**Fix.** `replaceGuest` waits for the write. If that fails, it restores the previous fields and shows an error. Each write that
overwrites another key's backup lists that key as removed, which covers a page that closes before the first write.

**Cost.** No key can be loaded or made while IndexedDB fails. No call could be sent then either.

**Test.** `web/tests/guest.test.ts`, "a recovery whose key has no backup fails…" and "a key whose backup was written late…".
