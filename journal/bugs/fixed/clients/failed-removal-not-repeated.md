# A call that returned on a full disk was reported again to the next identical one

**Found by** a tester who made pairs of identical transfers under random faults. No release has the bug.

**Symptom.** The first transfer returned while the disk was full. The second got `transaction_pending`, and submitting that
error's transaction gave the first one's receipt, so one payment was missing.

**Cause.** The release of the claim and the record of the backup's removal were each written once. A failed release also counted
as done.

**Fix.** Both are repeated every 250 ms, the release until the claim expires. Until the record is written, the client uses a copy
in memory. In Chromium, the second transfer was affected after 10 of 39 such calls before the fix and 0 of 38 after it. With a kill of the
storage process too, it was 15 of 33 and 0 of 37.

**Cost.** Four attempts a second while the disk is full. Another tab can still see the call until the next attempt, and a
[browser that is killed before the disk is free](queued-removal-lost.md) still reports it again.

**Test.** `web/tests/tabs.test.ts`, "a call that returned on a full disk…".
