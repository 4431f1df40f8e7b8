# A collected call is reported again if the browser crashes before the removal is recorded

**Found by** a tester who retested the browser fixes. A page awaited three transfers and reloaded at once. The next
identical transfer got a `PendingTransactionError` in 2 of 3 runs, and in 2 of 2 with syncs of 100 ms. A kill of the
browser had the same effect. Nothing executes twice, but submitting that error's transaction yields the old receipt.

**Cause.** An executed call [does not wait](collected-transaction-pending-again.md) for the record of its removal,
because a reload during that wait paid twice. The end of a page aborts its queued IndexedDB transactions, so the backup
and the claim stay.

**Partial fix.** A [marker in `localStorage`](old-tab-leaves-backup.md) lasts until both writes have ended, and the
next page of any tab repeats them. A killed browser can lose the marker, and then has the state of a call whose
outcome nobody has seen.

**Failed attempts.** Repeating only the backup's removal still failed in the first trial, because the claim stayed. A
marker in `sessionStorage` covered reloads (0 of 15 failed), but not a closed tab.

**On a full disk.** The page [repeats a failed removal](failed-removal-not-repeated.md). A browser that is killed while the
disk is still full has written nothing, so it cannot know that the call has returned.

**Fix.** With [one store](../../../decisions/tools/one-browser-store.md), a call returns in the task in which its removal commits.
That write does not wait for the disk, and survives a reload and a kill of the browser. A loss of power before the
following sync, or a full disk, can still repeat a report, which is the safe direction.

**Test.** `web/tests/tabs.test.ts`, "a collected call is not pending again…" and "a call returns in the task…".
