# Overflows in a dependency's operators were billed

**Found by** a developer, who ran real crates while fixing [another bug](dependency-panic-text.md). No release has it.

**Symptom.** Four of 11 overflows, such as `NaiveDate::MAX + TimeDelta::days(500)` in `chrono`, failed as
`unreachable` with a bill instead of being rejected.

**Cause.** The [classification of panics](panic-classification.md) trusted a formatted message only at a location
in a registry or Git dependency. A `#[track_caller]` function reports its caller's, which is in the contract.

**Fix and cost.** Those of the other bug: the hook ignores the location.

**Test.** `only_constant_text_makes_a_dependencys_panic_an_overflow`.
