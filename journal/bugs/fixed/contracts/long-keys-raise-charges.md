# One player's long keys raise the charge for another's key

Status: fixed for the tables that need no order, and [open](../../open/other-keys-raise-charge-for-long-key.md) for the others.

**Found by** a tester of accounts and rights.

**Symptom.** 960 nicknames that extend `ann` raised the charge for `ann` from 8 to 904 µs, above a limit from an
earlier simulation.

**Cause.** A read pays for the depth of its path, which the writers of other keys choose.

**Attempts.** A trial charged at most one node for each bit of the key itself. The tester's charge then rose to 133
instead of 904 µs, so the call still failed under its 29 µs, and every node still walked the rest of the path unpaid.
It was not adopted. Ending the walk at the key's length changes lookups and proofs of absence, and still lets others
add nine nodes for each byte of a nickname. Only hashing the keys removes their choice, and scans need the keys'
order. A game avoids it with hashed keys for players' text.

A second trial charged the depth only to writes, so that the author of a deep path pays for it. Reading the prefix
then cost 8 µs with or without 200 longer keys, instead of 145. But the author pays once and can read for ever: eight
paths of 2,000 nodes cost a cold replayer 525 page reads, for a bill of 11 instead of 15,539 µs. Work that voters do
unpaid costs views, which cancels draws. Writing the prefix, as the tester's call does, still cost 145 µs. It was undone.

**Why no price fixes it.** The author can send the victim's call from another account, and no rule can tell the two
apart. So both pay for the walk, or neither does. Only a tree whose depth no key can raise removes the walk, which means
[another state commitment](../../../decisions/storage/ordered-state.md), with new proofs and pages. That was not built.

**Fix.** The SDK puts 8 bytes of a digest before each string of a `Table`'s key, unless it is `#[table(ordered)]` or indexed. The first
64 levels are free, and each level that an attacker adds takes twice as many hashes as the one before.

| Option | Verdict |
|---|---|
| Hash only on request | Leaves the default open to the attack |
| Replace the text with its digest | Clients could no longer list the keys |
| A hashed row and an ordered copy of its key | A first write still pays for the depth, and that was the tester's call |
| Let a contract scan a hashed table | Existing code would silently get another order, so it panics instead |
| Declare the digest only in the new section | A node of 0.4.0 would answer `unknown_row` for a stored row. As a part of the key, it makes that node refuse the request |

Stored rows stay readable: `deploy` refuses to hash an ordered table, and names the attribute.

Protocol version 5 later [ended the walk at the key's length](../../../decisions/storage/pages-after-a-draw.md) too, for another reason.

**Test.** `contract_features::long_keys_raise_the_charge_for_their_prefix_only_in_an_ordered_table`.
