# Other players' keys raise the charge for a long key

Status: open. It remains from [long keys](../fixed/contracts/long-keys-raise-charges.md), which has the attempts that failed.

**Cause.** A read pays for the depth of its path. In an ordered or indexed table, other players choose that depth, up to nine nodes for each byte of the key. Reading a key of 200 bytes costs 146 µs instead of 8 beside 200 such keys, so a call can fail under its simulated `max_cpu_us`.

**Option.** Charge by the key's length alone, which makes every long key dearer. It was not tried.

**Test.** `known_issue_other_keys_do_not_raise_the_charge_for_a_long_key`.
