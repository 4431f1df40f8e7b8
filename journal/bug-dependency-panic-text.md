# A player's text in a dependency's panic can count as an overflow

Status: open.

**Found by** the developer who fixed the [classification of panics](bug-panic-classification.md).

**Symptom.** If a registry or Git dependency panics with `panic!("counter {name}")` and a player passes `overflow`,
the call is rejected for free instead of failing with a bill. It writes no state either way.

**Cause.** A contract with dependencies can link `std`, whose panic hook gets only the location and the finished
text. `expect("counter overflow")` is formatted too, so both panics reach the hook as the same `String`.

**Attempts.** The test builds both panics in one dependency, so no rule on the text or its type can separate them.
Searching the module's constant data for the message would not either, since the player can quote that data.
Distrusting both would bill real overflows, which must be rejected. A fix needs the build to classify each panic's
location from the dependency's source, which was not implemented.

**Test.** `known_issue_text_in_a_dependencys_panic_counts_as_an_overflow` is expected to fail.
