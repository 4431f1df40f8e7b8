# After a browser crash, a new transfer got an earlier one's receipt

**Found by** a tester of the browser outbox, who killed the browser 1 s after a transfer had returned. The next identical
transfer threw `transaction_pending`, and `submitTransaction` returned the old receipt: 3 of 3 trials in Chromium, 2 of 2
in Firefox.

**Cause.** A regression of [reading the backup in each call](backup-read-once-pays-twice.md). So that the client's own
watcher could not remove a duplicate during that read, the call collected duplicates first. But only the read repeats the
removals that a crash has undone.

**Fix.** The call lists the duplicates before the read and collects them after it, except those whose removal record is
older than the call. A repeated removal keeps its first time, because another tab may repeat it just before the read.
The call's start time follows a step back of the clock, which would make a removal during the call look older.

**Cost.** If the backup is unreadable after such a crash, or the clock was set back to before the removal, the entry
still counts as pending. The opposite choice could pay twice.

**Test.** `web/tests/tabs.test.ts`, "a collected call that a crash has brought back…" and "a call is not repeated if it is
collected during the read…".
