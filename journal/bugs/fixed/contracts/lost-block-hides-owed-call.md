# A lost or unreadable archived block hid an owed call

**Found by** a model that tested [the calls in snapshots](digest-calls-missing-from-snapshots.md) with an archive, in three of three runs.

**Symptom.** After a recovery from an archived snapshot above the last pack, `GET /v1/calls/{id}` answered 503 and later 410, although the node had the call. `tx retry` then failed with `invalid_arguments`, so the prize could not be paid.

**Cause.** The route returned the error of its search for the transaction before it read the kept calls. `tx retry` ignored any error of that lookup, and sent no proof.

**Fix.** An owed call is described from the state and the kept calls if its block is lost or the archive fails. `tx retry` reports the lookup's error.

**Cost.** During an outage of the archive, an owed call's answer lacks the receipt of its first attempt.

**Test.** `call_of_a_digest_stays_payable_after_the_archive_has_lost_its_block`. It was seen failing without the fix.
