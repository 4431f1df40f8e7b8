# Some overflows of `Duration` were charged

**Found by** a developer, from reading, and a tester of the manual.

**Symptom.** `Duration::MAX.mul_f64(2.0)` failed as `unreachable` and was billed, as was `Duration::from_nanos_u128(1 << 127)` without `std`. In a build for protocol version 1, so did
`Duration::ZERO - Duration::from_secs(2)`.

**Cause.** The message of a conversion from float seconds lacks the word `overflow`, and `from_nanos_u128` reports its caller's location. A build for version 1 formatted no
message, and `core::time` has no constant ones.

**Fix.** The SDK knows both messages, and classifies formatted messages in every build. `NaN` seconds share the first, and are
rejected too. `arcade` uses no such check, so `scripts/build-contracts` omits the code and its module is unchanged.

**Cost.** 1.6 KB in a module for version 1. Contracts must be rebuilt.

**Test.** `only_an_overflow_check_makes_a_panic_a_rejection`.
