# The upgrade step for `tx sign` did not cover two batches of 0.3.0

**Found by** a tester of the fixes of accounts and rights.

**Symptom.** Under protocol version 4, the last line of "lower the allowance, unban" and of "create, set the quota,
allow deployments" failed as stale, although each batch followed the step.

**Cause.** A grant depends on the account's keys and revocations, which any earlier line can change. The step named only
lines that have a base themselves.

**Fix.** The step and the manual name every earlier line. The refusal stays, because it is what keeps a pending grant
from undoing a revocation.

**Cost.** Such a batch must be signed in two parts.

**Test.** None for the text. `pending_grant_is_stale_after_its_repetition_was_revoked` covers the refusal.
