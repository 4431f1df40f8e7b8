# A stale node with a full mempool refused calls as `pending_limit`

**Found by** the promise audit with 21 producers.

**Symptom.** During a halt, a node whose last block was 50 s old gave that refusal twice.

**Cause.** A stale node skipped the check of the allowance, but not that of a sender's share of a nearly full pool.

**Fix.** The answer is `not_ready`.

**Cost.** None known. Both refusals are retryable.

**Test.** `stale_node_with_a_full_mempool_blames_no_sender`.
