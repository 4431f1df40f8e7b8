# The CPU time of many cold keys could end only the losing path

**Found by** a tester of the core, by reading.

**Symptom.** In a test with 50 µs for each key, a path of 1,500 cold keys ended as `time_exceeded` within its reservation.

**Cause.** Both time limits after a draw followed only the fuel. Decoding and hashing a page, as after a restart, or
walking a deep path, is priced as a resource instead.

**Fix.** After a draw, both limits also grow by four times the resource charge, the leader's by at most 128 ms. The
leader asks for an extension of its view when a run uses that time.

**Cost.** A seal can be 128 ms later.

**Test.** `cpu_time_of_cold_keys_does_not_cancel_a_draw`.
