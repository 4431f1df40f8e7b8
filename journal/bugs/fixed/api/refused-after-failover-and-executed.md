# A gateway refuses a transaction that then runs

**Found by** a model that checked a gateway's answers against the promises while its followers failed.

**Cause.** After a failover, the gateway repeats an unanswered submission at the next follower. The first one had admitted it and passed it on, the second
refused it, and the client got that refusal. A client that signs a replacement then pays twice.

**Fix.** A refusal of a repeated batch becomes `unknown`. The gateway keeps the transaction and resubmits it, as it does with those that a previous follower has admitted.

**Cost.** A socket whose transaction really is invalid, and that is caught in a failover, waits until it resends or the transaction expires.

**Test.** `successors_refusal_is_withheld_if_the_failed_follower_may_have_admitted_the_transaction`.
