# One certificate could finalize more blocks than fit in a catch-up response

**Found by:** a tester of the core, by reading.

**How it showed:** It was not reproduced: with delayed links, blocks were notarized and not finalized for ten minutes,
but stayed small.

**Cause:** A response must end with a certificate and has at most 256 MiB. Nothing bounded the run before a certificate.

**Fix:** A leader's block stays empty while at least three of its ancestors, with 64 MiB together, are not final.

**Cost:** Transactions wait in the pool during such a stall.

**Test:** `fork_choice::tests::run_of_blocks_that_are_not_final_is_measured_from_its_third_block` covers the measure. No
test reaches 64 MiB.
