# A key of release 0.3.0 that a crash brought back could overwrite a later guest's backup

**Found by** reading [an earlier fix](older-backup-counts-as-newer.md), and confirmed by setting `localStorage` in Chromium. No release has the bug.

**Symptom.** A page of 0.3.0 removes guest A, a current page creates B, and a crash returns `localStorage` to A. Saving, removing
or replacing A then destroyed the only copy of B.

**Cause.** The backup counted as newer only if it listed A as removed, and 0.3.0 lists nothing.

**Fix.** A current page stores the public key beside each key. Without that entry, a backup of another key is kept: it survives
saving A, and is restored once A is removed. The question before a replacement names both guests.

**Cost.** B is not shown until A is removed, because A may have no copy either.

**Test.** `web/tests/guest.test.ts`, the two tests of "a key of release 0.3.0".
