# Without an archive, a damaged pack gave errors for good

**Found by** the promise audit with 21 producers.

**Symptom.** After a pack was truncated, its node stayed ready and answered 500 for those 128 blocks. `verify`
failed.

**Cause.** Only an archive could repair a local pack. The audit damages a random file, and its short runs rarely
select a pack whose log is gone.

**Fix.** The node fetches the blocks from a seed. It verifies their signatures and certificates, and that they end
in the block that its own chain names. A failed read requests that, and so does the pass over all packs after a
start. It also follows a failed repair from the archive. Stopping the node instead would let one old block take a
producer out.

**Cost.** One more thread. Reads of the pack fail until the repair, and a changed bit within a pack is still found
only by a read.

**Test.** `damaged_packs_are_repaired_from_a_seed` and
`a_damaged_pack_is_restored_only_with_the_blocks_of_its_chain`.
