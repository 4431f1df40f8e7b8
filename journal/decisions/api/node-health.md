# One report from the node, and one function for its health

It changes the structure of [stale nodes](stale-nodes.md), and keeps their promises.

## The problem

A review found, by reading, that the node told the API about itself through nine methods of `NodeListener`, each
declared in the trait, forwarded in the server and implemented in `Api`. They wrote six flags, an atomic, a `OnceLock` and
a field of the estimator. Routes, feeds and the delivery task each combined the flags in their own condition. Two tasks
wrote `has_caught_up`, so the ledger's report of a conflict raced with the status task's `set_ready(true)`. The conditions
for G5 were inside an `async` loop, and only whole simulations tested them.

The age of the final block came from `Instant`. On Linux that is `CLOCK_MONOTONIC`, which stops while the host is
suspended. After a resumption, a state of any age counted as fresh for up to 5 s, against G10. No host was suspended to
show it: the test advances an injected clock.

## The design

| Stage | Input | Output |
|---|---|---|
| `SyncTracker::record_observation`, in the node | Heights, rounds and a round trip | One `SyncPhase`, and the longest delay that these explain |
| `ArrivalEstimator`, in the API | Each block's slot and boot time | When the head was due |
| `NodeHealth::compute` | The phase and the head's age | Every verdict that a route or a feed reads |

None does I/O or reads a clock. Only the status task sends reports, and the ledger's stop reaches it over a channel. A
phase cannot be both conflicted and caught up. Ages come from `CLOCK_BOOTTIME`, through `Services::read_boot_time`.

## Options

| Option | Result |
|---|---|
| Fresh only if a request to a producer confirmed the height in the last 5 s, as the review proposed | Not built. It would delete the estimator and its 6 constants, but every relay must aggregate such requests, and peers of 0.4.0 do not. The estimator would have to stay beside it while a chain upgrades |
| One function without the tracker | Lag and isolation need hysteresis, which is state. The simulation also checks readiness without an API |
| `is_connected` as a value in the report | A producer that is cut off gets no event, so the value would stay true. It is a function in the report |
| Wake the API at each report | A producer's round trip differs in nearly every report, so only a change of phase replaces the head |

## Size

| | Before | After |
|---|---|---|
| Methods of `NodeListener` for health | 9, beside the 2 for blocks | 1 |
| Tasks that write it | 2 | 1 |
| Lines without tests, in the files concerned | 1,215 | 1,245 |
| Constants | 11 | 11 |

The guess that this would leave less code was wrong: the structs for the observation and the verdict cost what the
forwarding methods had. The gain is that the conditions for G5 now have unit tests.
