# A collected purchase became pending again, and the next identical purchase got its receipt

**Found by** a tester of the browser clients. After a kill of Chromium, 1 of 10 new purchases returned an old receipt.
Beside a tab with the watcher of release 0.3.0, up to 6 of 10 did so without a crash.

**Cause.** The [backup](bug-browser-crash-pays-twice.md) recorded only the removal of a refused transaction, so a crash
brought an executed one back into `localStorage`. And a client removed a backup only if `localStorage` still had the
entry, which the older watcher removes alone.

**Fix.** A client records the removal of every transaction that it has stored or found in the storage. It deletes
those records after ten minutes.

**Cost.** A busy page reads its records once a minute. If only a client of release 0.3.0 sees the outcome, the backup
looks like that after a crash, and the transaction is reported once more. So it is after a loss of power, because only
a refusal waits for the disk. Neither pays twice.

**Test.** `web/tests/game-faults.test.ts`, "a collected transaction is not pending again if…".
