# A secret key with a `0x` prefix in place of its path is printed

**Found by** a tester of the fixes of accounts and rights.

**Symptom.** `key show` repeats it in its error. [The check](secret-as-path-is-printed.md) recognizes only 64 bare hex digits.

**Fix.** The error replaces every run of 32 or more hex digits in the path, which also covers quotes, punctuation, a
truncated key and a key pair.

**Cost.** The error also hides such a run in a real path.

**Test.** `files::tests::secret_key_in_a_path_is_not_printed`.
