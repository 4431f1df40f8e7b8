# A division that overflowed was charged

**Found by** a tester of contract execution.

**Symptom.** `i64::MIN / -1` failed as `invalid_arithmetic`.

**Cause.** Both engines gave the overflow trap the code of a division by zero.

**Fix.** Protocol version 4 rejects it, and a conversion out of range, as `arithmetic_overflow`.

**Cost.** A protocol version. The engines must agree on which trap occurred, so the differential test compares them
under version 4 too.

**Test.** `both_engines_reject_exactly_the_instructions_that_overflow`.
