# Slow retries of one callee postponed every `retry_call`

**Found by** a developer, from reading.

**Symptom.** After two replays of a `retry_call` that waited for seconds for the disk, a leader ran no retry of any
owed call for 256 blocks. This was shown in a test, not on a running chain.

**Cause.** `SlowDraws` booked a run under its transaction's contract and action, which for every retry are `system` and
`retry_call`.

**Fix.** It books a retry under the owed call's contract and action, which it reads from the last final state. A retry
of a call that is not final yet still counts under `system`, and delays only other such retries.

**Cost.** For 256 blocks after a slow retry, a leader reads one record for each retry that it queues.

**Test.** `slow_retry_postpones_only_the_retries_of_its_callee`.
