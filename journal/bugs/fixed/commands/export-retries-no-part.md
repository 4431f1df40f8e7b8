# One failed request ended `snapshot export`

**Found by** a tester of the operator's tools, by reading.

**Symptom.** A single 502 discarded the whole download.

**Cause.** Parts were requested once.

**Fix.** A temporary failure is repeated ten times, a second apart.

**Cost.** A dead node fails the command later.

**Test.** `archive_restore::a_snapshot_export_repeats_a_failed_part_and_refuses_an_invalid_one`.
