# `--from` and `--to` with a fraction of a second selected the wrong block

**Found by** a tester of the operator's tools.

**Symptom.** For a block at time T, `--to` T + 250 ms excluded it and `--from` T + 250 ms included it, unlike the
API.

**Cause.** A time was rounded down to its slot.

**Fix.** A bound is rounded up.

**Cost.** None.

**Test.** `export_consistency::bound_between_two_blocks_selects_the_later_one`.
