# The SDK took a player's text for an overflow, and missed those of `core`

**Found by** a tester of contract execution.

**Symptom.** `panic!("unknown item {item}")` with the item `overflow` was free, and a `Duration` that overflowed was
charged.

**Cause.** With `std`, any message with the word counted. Without it, only the compiler's constant messages did.

**Fix.** Without `std`, a formatted message counts only by its first two words in the standard library. With it, the
word counts [only in a constant](dependency-panic-text.md). A [later fix](duration-overflow-charged.md) covers the rest of
`core::time`.

**Cost.** A little code in each module. Contracts must be rebuilt.

**Test.** `only_an_overflow_check_makes_a_panic_a_rejection`.
