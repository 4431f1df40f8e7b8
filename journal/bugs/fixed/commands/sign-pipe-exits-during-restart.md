# `tx sign` exited if a ban arrived while its node restarted

**Found by** a tester of the fixes of accounts and rights.

**Symptom.** It exited with "Connection refused" in 3 of 3 runs, since [bans have bases](../contracts/pending-pause-or-restriction.md).

**Cause.** The request for the protocol version had no retries, unlike the command's other reads.

**Fix.** It has the same retries.

**Cost.** Without a node, the error takes 30 s.

**Test.** `batch_of_bans_reads_its_accounts_concurrently_and_outlasts_a_failed_request`.
