# A call that only a tab of release 0.3.0 collected was reported again

**Found by** the developer who fixed [collected transactions](collected-transaction-pending-again.md). After the
calling tab had closed, the next load restored the call. A watcher reported its outcome again, or the next identical call
got a `PendingTransactionError`. Nothing executed twice.

**Cause.** That release removes only the entry in `localStorage`, as a crash can.

**Fix.** A marker follows the entry into `localStorage` in the same task, and stays until the removal is recorded in
IndexedDB. A crash loses both or neither, so a marker without its entry proves a removal. Chromium was killed 0 to 7 s
after a call: 3 restarts had neither, 4 had both, and each refused the second click.

**Failed attempt.** Each newer client that has seen the call records its removal, which needs such a tab to be open.
Dropping every backup of a final transaction would let a player pay twice after a crash.

**Cost.** One more entry in `localStorage` for each call, which outlasts the call by a write to IndexedDB.

**Test.** `web/tests/tabs.test.ts`, "a call that only a client of release 0.3.0 has collected…".
