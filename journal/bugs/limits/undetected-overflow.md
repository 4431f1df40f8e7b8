# Some arithmetic wraps, and an action outlasts the overflow of its call after a draw

Status: a [stated limit](../../../docs/reference/limits.md). Release 0.4.0 (4ac163fe) has the expected-failure tests that show it.

**Found by** a review of the promises.

**Symptom.** Raw WebAssembly, `as` casts and `wrapping_*` methods wrap. If a call after a draw overflows, the call
writes nothing, but its action stands and pays.

**Cause.** `i64.add` has no sign, so the node cannot tell an overflow from a correct sum, or from the intended
wrapping of a hash function or a 128-bit addition.

**Attempts.** No fix is possible in the node: trapping these instructions fails correct programs. Rejecting the
whole action would let a player's contract cancel each loss by overflowing. For the same reason a game must not fail
in its own code after a draw, which no rule can enforce. The overflows that the engine does detect are
[rejected](../fixed/contracts/division-overflow-charged.md). A rejection's CPU readings stay within its `cpu_us`; charging that
would write state.

`contract build` could refuse the casts that it warns of. With those lints as errors, the arcade contract of the guide
did not build: all four of its findings, such as `next_below(16) as u8`, are correct, because the lints see types and not
values. Whether a cast can lose bits is undecidable in general, and the compiler has no flag that checks one at run time.
The refusal would also miss dependencies, where hash functions truncate on purpose. It was not adopted.

**Test.** `known_issue_module_without_overflow_checks_wraps` and
`known_issue_action_stands_if_its_call_after_a_draw_overflows` are expected to fail.
