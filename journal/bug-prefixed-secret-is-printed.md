# A secret key with a `0x` prefix in place of its path is printed

Status: open.

**Found by** a tester of the fixes of accounts and rights.

**Symptom.** `key show` repeats it in its error. [The check](bug-secret-as-path-is-printed.md) recognizes only 64 bare hex digits.

**Attempts.** None, for lack of time.

**Test.** None yet.
