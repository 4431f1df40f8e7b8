# A writer's failed searches for a block counted for all later blocks

**Found by** a review of the code. It was not reproduced on running nodes.

**Symptom.** A writer awaits eight searches for a peer with its next block before it restarts to import from its
archive. After eight in its lifetime, it would restart at the first search that fails, even if a peer was only restarting.

**Cause.** The count was never reset.

**Fix.** It starts again at each height.

**Cost.** A writer that has fallen behind again waits for all eight searches, so it restarts later. The delay was not
measured.

**Test.** `new_block_resets_the_failed_searches`, which covers only the counter.
