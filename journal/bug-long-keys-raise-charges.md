# One player's long keys raise the charge for another's key

Status: open.

**Found by** a tester of accounts and rights.

**Symptom.** 960 nicknames that extend `ann` raised the charge for `ann` from 8 to 904 µs, above a limit from an
earlier simulation.

**Cause.** A read pays for the depth of its path, which the writers of other keys choose.

**Attempts.** A trial charged at most one node for each bit of the key itself. The tester's charge then rose to 133
instead of 904 µs, so the call still failed under its 29 µs, and every node still walked the rest of the path unpaid.
It was not adopted. Ending the walk at the key's length changes lookups and proofs of absence, and still lets others
add nine nodes for each byte of a nickname. Only hashing the keys removes their choice, and scans need the keys'
order. A game avoids it with hashed keys for players' text.

**Test.** `known_issue_long_keys_raise_the_charge_for_their_prefix` is expected to fail.
