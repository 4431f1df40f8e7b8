# A leader with a thin uplink delays the chain whenever it is retried

Status: open.

**Symptom.** In the simulation, two of seven producers at 400 kbit/s and 40 transfers a second left 1.5, 1.1 and 3.0 s between blocks in
their first turns and in a retry. With the beacons of release 0.4.0, the p99 of that run was below 750 ms.

**Cause.** A regression of [the silence rule](../../decisions/consensus/view-deadline.md), which stays because cancelled losses were worse.
Such a producer votes and announces its block in time, so only a late turn exposes it, and that turn now runs to its end.
The smallest limit of a link, 16 KiB, is too large for this scaled-down one.

**Attempts.** The backoff grows with the turn's delay, and up to 32 rotations instead of 8. That makes retries rarer, not cheaper.

**Test.** `known_issue_two_thin_uplinks_of_seven_keep_the_99th_percentile_within_750_ms` is expected to fail.
