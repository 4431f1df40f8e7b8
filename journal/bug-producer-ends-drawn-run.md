# A dishonest producer can end any run as `time_exceeded` after its draw

Status: open.

**Found by** a review of the promises.

**Symptom.** A block that stops a fast run at its first safepoint is valid.

**Cause.** No verdict may depend on a clock, so no validator can check the time.

**Attempts.** Protocol version 2 forbade the outcome for some runs. An honest leader then had to drop a slow run
after its draw, which let players cancel losses. A producer can also leave out any transaction, so forbidding the
outcome protects no draw. The bill stays within the ceiling of the fuel or the resource charge.

**Test.** `known_issue_producer_ends_a_fast_run_after_its_draw` is expected to fail.
