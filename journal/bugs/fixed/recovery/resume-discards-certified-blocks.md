# `chain resume` abandoned final blocks that its producer held

**Found by** a tester of data loss, by reading.

**Symptom.** A producer that crashed between a certificate and its append to the block log, and was not started
again before the command, resumed below blocks that other nodes may have confirmed.

**Cause.** The command deleted the journal, which had the only certificate, without reading it. Only a start did.

**Fix.** It reads a copy of the journal, and finalizes each stored candidate that a certificate there proves.
`--height` must then name the new height. A certificate whose block is lost is still discarded.

**Cost.** None.

**Test.** `lost_disks::chain_resume_keeps_blocks_whose_certificates_are_only_in_the_journal`. It first
assumed that the journal has the certificate of each final block but the last, and `5a36539` made that the last three.
Neither is guaranteed: the journal is written only with a vote, and votes for later blocks can precede a certificate. No
block is lost that way, because the block log, which the test strips, has those certificates. The test now keeps every
block, and expects the last one that the journal proves, which must be at least block 6.
