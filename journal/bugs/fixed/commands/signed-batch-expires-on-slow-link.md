# A batch of `tx sign` expired before it was written, on a link with a round trip of 1 s

**Found by** a tester of [the fix for slow batches](signed-bans-expire.md).

**Symptom.** All of 4,096 bans expired, in 2 of 2 runs.

**Cause.** Each line's default expiry was set before the batch's 64 rounds of reads.

**Fix.** It is set after them.

**Cost.** None. A file that takes over 60 s to sign still needs an `expiry_slot`, or a pipe to `tx send`.

**Test.** `batch_of_bans_reads_its_accounts_concurrently_and_outlasts_a_failed_request`.
