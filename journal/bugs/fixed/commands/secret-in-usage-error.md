# A usage error repeated a secret key

**Found by** a tester of the fixes of accounts and rights.

**Symptom.** `--public-key 0xSECRET`, or a secret as a stray argument, appeared in the error. Release 0.3.0 does the same.

**Cause.** The argument parser quotes what it rejects, and only passwords were masked.

**Fix.** Usage errors get the [masking of key files' paths](prefixed-secret-is-printed.md).

**Cost.** They also hide a malformed id or public key. Errors about files other than key files still name their path.

**Test.** `no_output_has_a_password_or_a_secret_key`.
