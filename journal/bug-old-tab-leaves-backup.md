# A call that only a tab of release 0.3.0 collected is reported again

Status: open.

**Found by** the developer who fixed [collected transactions](bug-collected-transaction-pending-again.md). After the
calling tab has closed, the next load restores the call. A watcher reports its outcome again, or the next identical call
gets a `PendingTransactionError`. Nothing executes twice.

**Cause.** That release removes only the entry in `localStorage`, as a crash can.

**Attempt.** Each newer client that has seen the call records its removal, which needs such a tab to be open. Dropping
every backup of a final transaction would let a player pay twice after a crash.

**Test.** `web/tests/tabs.test.ts`, "known issue: a call that only…".
