# One player's long keys raise the charge for another's key

Status: open.

**Found by** a tester of accounts and rights.

**Symptom.** 960 nicknames that extend `ann` raised the charge for `ann` from 8 to 904 µs, above a limit from an
earlier simulation.

**Cause.** A read pays for the depth of its path, which the writers of other keys choose.

**Attempts.** None was implemented. Every node really walks that path, so a cap on the charge makes deep reads
unpaid work. Ending the walk early changes lookups and proofs of absence, and still lets others add a node for each
bit of the key. A game avoids it with hashed keys for players' text.

**Test.** `known_issue_long_keys_raise_the_charge_for_their_prefix` is expected to fail.
