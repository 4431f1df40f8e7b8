# A thief made every recovery fail by changing the account's keys

**Found by** a tester of the fixes for draws and rights.

**Symptom.** Under protocol version 4, `account recover` failed as `stale_account_change` for as long as the holder
of a stolen key changed the keys in each block.

**Cause.** The fix for [pending key changes](../contracts/pending-key-change.md) tied a recovery to the keys that it replaces.

**Fix.** The base of a recovery holds only the number of earlier recoveries and the existing keys that it keeps. A
recovery that keeps a key still fails if that key is removed meanwhile, because the chain cannot tell the owner's
revocation from a thief's. `tx submit` compares all full keys of a prepared file, as in 0.3.0.

**Cost.** A pending recovery to new keys overrides the owner's own later change, unless that
[revokes one of them](../contracts/recovery-reinstates-key.md).

**Test.** `thief_cannot_make_a_recovery_to_new_keys_stale`, `key-changes.test.ts`.
