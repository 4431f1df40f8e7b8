# A contract's own key type is stored in another encoding than its ABI declares

**Found by** a model that tested the clients. With `impl KeyPart for ItemId {}` around a `u16`, row 1 was that of item 256, and scans had the wrong order.

**Cause.** The trait's default methods use Borsh, which equals a key's encoding only for single bytes and byte arrays.

**Fix.** The defaults do not compile for any other primitive type. Deriving the right encoding instead would have hidden the rows of a deployed contract.

**Test.** `key_type_whose_encoding_would_contradict_the_abi_does_not_build`, which failed without the fix.

**Cost.** Such a contract must write both methods.
