# `chain create` with a copy of the key, or a link to it, started a second chain

**Found by** a developer, as the remainder of [the fix for a wrong key file](wrong-key-file-creates-second-chain.md).

**Symptom.** The only producer of a chain without an archive lost its data directory. With `producer.key_file` set to a copy of its
key, or to a symbolic link, `chain create` succeeded, and the node served another final block 2 (1 of 1 runs each).

**Cause.** The record of created chains belonged to the key's path, not to the key.

**Fix.** The command also reads and writes a record beside the link's target, and one beside the genesis that names the public
key. A producer that starts with blocks adds them too. Only the record beside `key_file` must be writable, because the others can
be on a read-only mount. A machine that has none of the three files, and reaches no node or archive with a block, sees exactly what
it saw at the launch, so there the command remains [the operator's word](second-chain-create.md).

**Cost.** One more file, `genesis.json.chains`. Launching again from the same genesis requires deleting it too.

**Test.** `lost_disks::chain_is_not_created_again_with_a_copy_of_the_key_or_a_link_to_it`.
