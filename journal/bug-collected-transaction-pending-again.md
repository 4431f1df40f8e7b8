# A collected purchase became pending again, and the next identical purchase got its receipt

**Found by** a tester of the browser clients. After a kill of Chromium, 1 of 10 new purchases returned an old receipt.
Beside a tab with the watcher of release 0.3.0, up to 6 of 10 did so without a crash.

**Cause.** The [backup](bug-browser-crash-pays-twice.md) recorded only the removal of a refused transaction, so a crash
brought an executed one back into `localStorage`. And a client removed a backup only if `localStorage` still had the
entry, which the older watcher removes alone.

**Fix.** A client records the removal of every transaction that it has stored or found in the storage. It deletes
those records after ten minutes. Each record waits for the disk; at first only a refusal's did, so a loss of power could
have undone the others. No test cuts the power: one checks the durability that the client asks for.

**Cost.** Each call waits for a second write to disk. A busy page reads its records once a minute.
If only a client of release 0.3.0 sees the outcome, the backup
looks like that after a crash, and the transaction is reported once more. That report is the true outcome of the same
bytes, as each watching tab gets it, and pays nothing twice.

**Test.** `web/tests/game-faults.test.ts`, "a collected transaction is not pending again if…" and "the removal of an
executed transaction's backup is written through to the disk".
