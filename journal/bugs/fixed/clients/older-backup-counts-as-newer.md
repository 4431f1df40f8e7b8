# A guest key whose backup had failed was never backed up, and the key that it replaced came back

**Found by** a tester of the browser's backups. No release has the bug.

**Symptom.** After a key was replaced on a full disk, "Remove the key" restored the previous guest's key. A recovered key stayed
without a backup, and a crash lost it. Each showed in 2 of 2 runs.

**Cause.** Saving or removing a key kept every backup of another key, as if it were the newer one.

**Fix.** The backup is newer only if it lists the key in `localStorage` as removed, or if that has no key.

**Cost.** [A replacement's failed write](replaced-key-without-backup.md) stayed unreported, and
[a key of release 0.3.0](earlier-release-key-overwrites-backup.md) counted as newer than any backup.

**Test.** "removing a key whose backup has failed does not bring back the key that it replaced" in `guest.test.ts`. The recovered key
was checked only with the tester's script.
