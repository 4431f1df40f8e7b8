# `chain create` with a wrong `key_file` started a second chain

**Found by** a developer, after `chain create` was seen to succeed without its key file.

**Symptom.** On a chain of one producer without an archive, the data directory was deleted, and `chain create` was
refused. With a misspelled `producer.key_file` it succeeded. With the path corrected, the node was ready and served
another final block 2 (1 of 1 runs).

**Cause.** The command never read the key. It took the absence of `KEY_FILE.chains` beside any path to mean that the
chain was new.

**Fix.** The command reads the key, and requires that it belongs to a producer of the genesis. A copy of the right key
without its `.chains` file was [still accepted](copied-key-creates-second-chain.md).

**Cost.** The key must be installed before the command runs, as the setup guide already has it.

**Test.** `chain_is_not_created_again_with_another_key_file`.
