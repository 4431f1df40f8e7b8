# "Remove the key" on a full disk showed no error, and a crash brought the key back

**Found by** a tester of the browser's backups. 0.3.0 has the bug too.

**Symptom.** The browser was killed 8 s after the disk became free, and the page had the key again (3 of 3 runs).

**Cause.** `removeGuest` ignored the result of the backup's write, and `localStorage` had not reached the disk either.

**Fix.** The page says that the key is not removed yet, and repeats the write every 250 ms until it commits or another key is stored.

**Cost.** The page must stay open until then, as its message says.

**Test.** `web/tests/guest.test.ts`, "a removal whose write fails shows an error…".
