# One flipped bit in the block log ended all packing and archiving

**Found by** a tester who checked recorded requests against the promises.

**Symptom.** The node stayed ready, answered 500 for that block, and never wrote another pack.

**Cause.** The packer retried the oldest range forever, and its failures were only logged.

**Fix.** Damage that the packer finds in the log stops the node at its next checkpoint, as the manual says.

**Cost.** The node's disk then counts as lost, although a seed could supply the block.

**Test.** `damage::a_damaged_block_in_the_log_that_prevents_packing_stops_the_node`.
