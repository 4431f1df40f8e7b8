# The documented remedy for a writer whose next blocks are lost left it waiting

**Found by** a reviewer who followed the archive's manual on real nodes.

**How it showed.** A writer at height 1,030, whose only peer had pruned beyond that, was set to `read_only`. It then
logged `blocks/000000001024.pack is missing` every 2.5 s and took no snapshot. The same node with an empty data
directory caught up, and archived again as a writer.

**Cause.** A snapshot deletes the local blocks, which a node allows only if the archive has them all. Its last
blocks fill no pack, so they are never there.

**Fix.** The refusal is right, since those blocks may have no other copy. The manual and the node's message say to move
the data directory away first. Step 1 of the network recovery likewise lacked that a writer needs `read_only` to import
a snapshot beyond the archive.

**Cost.** None.

**Test.** `an_empty_writer_skips_blocks_only_if_the_operator_allows_it` checks the message and follows it.
