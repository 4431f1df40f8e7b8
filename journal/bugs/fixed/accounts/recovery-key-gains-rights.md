# A recovery key gains rights that nobody gave it

**Found by** a model that tested accounts and rights.

**Symptom.** The link of a member of staff replaced other players' keys and stayed unused. A recovery key that a support role had put beside a player's
own key was missing from a prepared grant, and its holder then used the granted role.

**Cause.** A recovery key is stored as a session key with the scope `system:set_keys`. A scope does not restrict arguments, and a prepared file omitted all session keys.

**Fix.** A recovery key signs only the `set_keys` of its own account. That is part of R2 in version 6, and the policy of admission and leaders on version 5.
A prepared file lists `recovery_keys`, and is stale once they change.

**Cost.** A file that 0.5.0 prepared for an account with a recovery key must be prepared again.

**Tests.** `link_of_a_role_holder_recovers_no_other_account` failed without the fix. `prepared_grant_lists_a_recovery_key` failed before it, but at its first step,
on [the two documents](../commands/link-prints-two-documents.md).
