# A key of release 0.3.0 returns after its removal on a full disk

**Found by** a tester of [the repeated removal](key-removed-on-full-disk-returns.md), after 6 of 6 kills of the browser.

**Cause.** Each attempt read the key from `localStorage`, where the first one had removed it. Such a key has no stored public key, so
the attempt that committed did not know which key was removed.

**Fix.** Every attempt gets the key that the first one saw.

**Cost.** None known.

**Test.** `web/tests/guest.test.ts`, "a removal whose write fails…", without a stored public key.
