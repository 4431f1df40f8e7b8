# A player's sign-out made a prepared grant fail on the chain

**Found by** a tester of the last fixes.

**Symptom.** After the player had removed a session key, `tx submit` sent a prepared raise of its allowance, which
was billed and failed as `stale_account_change`.

**Cause.** The [count of revocations](../storage/revocation-restores-base.md) included session keys, and prepared files did
not record it.

**Fix.** Removed session keys have their own count, on which only a change that lists a session key depends.
`tx submit` also compares `revocation_count`, so it refuses a stale grant before sending it.

**Cost.** 8 bytes in the account's revision.

**Test.** `removal_of_a_session_key_stops_no_grant_to_the_full_keys`, `prepared_grant_is_not_sent_after_a_revocation`.
