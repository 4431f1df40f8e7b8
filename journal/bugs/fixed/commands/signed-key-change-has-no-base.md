# `tx sign` did not tie a change of keys to the account's state

**Found by** the developer who added account bases.

**Symptom.** A `set_keys` that was signed before a recovery executed after it, and reinstated the old key.

**Cause.** Only the other commands attached the account base.

**Fix.** `tx sign` attaches it to JSON arguments that set keys, add a full key, or grant a role or the right to
deploy. Other lines, which come in bulk, and `args_hex` are signed as they are given.

**Cost.** Such a line needs a node and two requests. The audit signs while nodes are down, so it encodes the same
`set_keys` arguments itself.

**Test.** `signed_change_of_keys_or_rights_does_not_undo_a_later_recovery`.
