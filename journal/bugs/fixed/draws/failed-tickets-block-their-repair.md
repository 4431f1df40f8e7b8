# Failed tickets kept their contract from repairing them

**Found by** a model that tested the retries of protocol version 6, before its release.

**Symptom.** Failed tickets took a contract above its quota. A new module was then refused, and after a rollback all 240 retries failed as `quota_exceeded`.
In another run, one player's 1,000 looping tickets used up the contract's 10 s. Their retries took each microsecond that refilled, so no deployment was admitted.

**Cause.** Failed tickets counted in the storage usage, and a retry needed only some allowance.

**Fix.** Their size is a record of its own, which only the commit adds to the usage. A first attempt gave them a limit of their own, which let in more stakes than the quota had room to pay. Retries leave the account the 4 s of the largest deployment, or half of its allowance.
The tester then drained the reserve with first attempts, so fuel beyond `max_fuel` needs it too. Their bytes and cold keys do not, because players can keep a sponsor near exhaustion, and its ordinary prizes would then wait. [Only attempts that execute](failed-reads-use-up-repair-reserve.md) pay for them there.

**Cost.** A commit reads one more key. After a repair, retries wait until the account has its reserve again.

**Tests.** `failed_tickets_stop_commits_at_their_limit_but_not_their_own_retries`, `retries_leave_the_allowance_for_a_repair` and `first_attempts_leave_the_allowance_for_a_repair`, all seen failing without the fix.
