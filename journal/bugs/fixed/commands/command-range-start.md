# `--from 0`, a future start and an inverted range gave empty exports and totals

**Found by** a tester of histories and exports.

**Symptom.** Each exited 0 with no row.

**Cause.** `humantime` parses a bare `0` as an age of zero, and the commands compared the bounds only after clamping
them.

**Fix.** A number without a unit is a usage error. A start after the end or after the chain's time is refused.

**Cost.** `--to 0` must be written `--to 0s`.

**Test.** `export_consistency::range_that_cannot_be_meant_is_refused`.
