# A player's text in a dependency's panic counted as an overflow

**Found by** the developer who fixed the [classification of panics](panic-classification.md).

**Symptom.** If a registry or Git dependency panicked with `panic!("counter {name}")` and a player passed `overflow`,
the call was rejected for free instead of failing with a bill.

**Cause.** A contract with dependencies can link `std`, whose panic hook gets only the location and the finished
text. `expect("counter overflow")` is formatted too, so both panics reach the hook as the same `String`.

**Fix.** If the text has the word, the hook formats the message again, piece by piece. The word counts only in a piece
from the module's static data, because a player's text is on the stack or the heap.

**Failed attempts.** No rule on the text separates the two panics, and the player can quote the module's constants.
`contract build` was then made to read the source at each panic's location, through macros and constants, and to pass
the overflow checks to a second compilation. Of 11 real overflows in `chrono`, `fixed`, `primitive-types`,
`rust_decimal` and `time` it rejected 5, since operators report their caller's location and a macro's panics share
one. The fix rejects all 11, with and without link-time optimization.

**Cost.** About 400 bytes in such a module, and a rebuild. No public interface has the unformatted message, so the hook
reads it from the private struct of `std` that holds the text. That matches the source of Rust 1.95, and was run with
1.96. [Other releases are refused](panic-hook-unchecked-release.md). Text that a contract has copied into a
mutable static counts as a constant.

**Test.** `only_constant_text_makes_a_dependencys_panic_an_overflow`.
