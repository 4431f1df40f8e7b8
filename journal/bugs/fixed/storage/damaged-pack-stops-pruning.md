# A node exited over a damaged pack that it was about to prune

**Found by** a tester of the repairs at a start.

**Symptom.** A node without an archive became ready and exited at its first checkpoint, if its oldest pack was
missing or damaged and no seed had the blocks.

**Cause.** Pruning read that pack's length and the next pack's first slot, and any failure stopped the node.

**Fix.** It then prunes up to the next readable block, once no restart needs the earlier ones.

**Cost.** A damaged pack that follows the oldest one is pruned with it.

**Test.** `damage::pruning_without_an_archive_passes_missing_and_damaged_packs`.
