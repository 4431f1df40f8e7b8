# A collected purchase became pending again, and the next identical purchase got its receipt

**Found by** a tester of the browser clients. After a kill of Chromium, 1 of 10 new purchases returned an old receipt.
Beside a tab with the watcher of release 0.3.0, up to 6 of 10 did so without a crash.

**Cause.** The [backup](browser-crash-pays-twice.md) recorded only the removal of a refused transaction, so a crash
brought an executed one back into `localStorage`. And a client removed a backup only if `localStorage` still had the
entry, which the older watcher removes alone.

**Fix.** A client records the removal of every transaction that it has stored or found in the storage. It deletes
those records after ten minutes. Each record is synced to disk; at first only a refusal's was, so a loss of power could
have undone the others. No test cuts the power: one checks the durability that the client asks for.

**Failed attempt.** Every call waited for that sync before it returned. With syncs of 800 ms, a tester reloaded the page
during the wait, and paid twice in 3 of 3 trials. Only a refusal waits now (`web/tests/tabs.test.ts`, "an executed call
returns in the task…"), so a loss of power during the sync can still repeat a report.

**Cost.** Each call causes a second sync. A busy page reads its records once a minute.
If only a client of release 0.3.0 sees the outcome, the backup
looks like that after a crash, and the transaction is reported once more. That report is the true outcome of the same
bytes, as each watching tab gets it, and pays nothing twice.

**Test.** `web/tests/game-faults.test.ts`, "a collected transaction is not pending again if…" and "the removal of an
executed transaction's backup is written through to the disk".
`sdk/typescript/tests/outbox-backup.test.ts` covers the deletion.
