# Every call of a page hung after the disk had been full

**Found by** a tester of the browser outbox, who filled Chromium's disk for 2 s at a time. A call hung within 7 faults in
3 of 3 runs, and in two of them so did the next one, until a reload.

**Cause.** After a failed write, Chromium closes the database, and a queued transaction gets neither `complete` nor
`abort`. The client waited only for those. Since [each call reads the backup](backup-read-once-pays-twice.md), all
later calls shared a hung read.

**Fix.** The database's `close` event ends the wait as a failure. Such a write may have committed, and a crash could then
restore and send its transaction. So that call never throws `storage_failed`, which permits another call. It repeats the
write each second until its timeout.

**Cost.** While the disk stays full, such a call waits for its expiry or its timeout instead of failing at once.

**Test.** `web/tests/tabs.test.ts`, "a call fails if the database closes during its read…" and "a call is not reported as
unsent if the database closes…".
