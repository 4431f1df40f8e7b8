# A large receipt of an archived block waited for other clients' archive reads

**Found by** a tester of the fixes, by reading.

**Symptom.** A socket that was in the middle of such a block sent nothing, not even results, while the archive hung.

**Cause.** The receipt was encoded on the archive's threads, although its block was in memory.

**Fix.** A cached block is encoded on the ordinary read threads. One that leaves the cache between two of its
receipts is loaded again, within the timeout of the archive.

**Cost.** The encoding shares the ordinary read threads with other reads. Their delay was not measured.

**Test.** `large_receipts_of_a_loaded_block_do_not_wait_for_the_archive`.
