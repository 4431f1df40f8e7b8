# A run ended as `resources_exceeded` within its reservation

**Found by** a tester of contract execution.

**Symptom.** A call of a module with 4,096 table elements failed before the draw.

**Cause.** The charge for a module was deferred only after a draw.

**Fix.** Protocol version 4 defers it within any reservation.

**Cost.** A protocol version.

**Test.** `module_does_not_end_a_run_within_its_reservation`.
