# Finalizing a long run of notarized blocks took cubic time

**Found by:** a tester of the core.

**How it showed:** 932 blocks held the ledger for 6 s.

**Cause:** For each final block, the tree walked the ancestry of every other block.

**Fix:** It does so once for the whole run.

**Cost:** A finalization reports only its longest abandoned branch.

**Test:** `fork_choice::tests::finalizing_a_long_run_takes_less_cpu_time_than_building_it`.
