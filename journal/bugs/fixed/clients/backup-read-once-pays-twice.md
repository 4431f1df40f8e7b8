# A transfer was paid twice although IndexedDB had its backup

**Found by** a tester of the clients. A transfer's response was lost. Chromium then lost `localStorage`, by a start on a
full disk or by a kill of its storage process, and the second click executed.

**Cause.** A client read the backups once, and counted a failed read as empty. Pages outlive that process.

**Fix.** Each call reads the backups, and throws `storage_failed` if it cannot. A watcher repeats a failed read each
second.

**Cost.** One read of IndexedDB for each call, with a record for each call of the last ten minutes. Concurrent calls
share it.

**Test.** `web/tests/tabs.test.ts`, "a client that has outlived the loss of localStorage…" and "a backup that was
unreadable…".
