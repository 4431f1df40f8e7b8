# A writer skipped its import while block time was ahead of its clock

**Found by** a tester of clocks.

**Symptom.** It kept restarting, and stayed at height 21.

**Cause.** A start imports only if the last block is old by the local clock.

**Fix.** A process that restarted in order to import always does.

**Cost.** None.

**Test.** `archive_restore::a_writer_whose_last_block_is_ahead_of_its_clock_imports_the_archive`.
