# One certificate could finalize more blocks than fit in a catch-up response

**Found by:** a tester of the core.

**How it showed:** With delayed links under load, 260 MiB of blocks were notarized before one became final. A producer
that had been down then refused every response as too large, for good. With the fix,
the same load stored 75 MiB in nine minutes.

**Cause:** A response must end with a certificate and has at most 256 MiB. Nothing bounded the run before a certificate.

**Fix:** A leader's block stays empty while at least three of its ancestors, with 64 MiB together, are not final.

**Cost:** Transactions wait in the pool during such a stall.

**Test:** `fork_choice::tests::run_of_blocks_that_are_not_final_is_measured_from_its_third_block` covers the measure, and
`leaders_add_no_transaction_to_64_mib_of_blocks_that_are_not_final` the leaders.
