# A pending copy with a revoked key hid a validly signed copy of the same transaction

A tester of access control signed a pending transfer again with the full key, after removing its session key. It was answered `pending`, and expired.

**Cause.** The pool compared ids, which do not cover the signatures.

**Fix.** The revoked copy [leaves the pool](../scheduling/invalid-calls-stay-in-pool.md), so a later copy is admitted. A valid copy with other keys can also
arrive before the node has seen the revocation. The pool keeps the latest such copy's signatures, and uses them if the first copy becomes invalid.

**Cost.** Those signatures do not count against `max_bytes`.

**Test.** `revoked_copy_hides_no_valid_copy_that_arrives_before_or_after_the_revocation`.
