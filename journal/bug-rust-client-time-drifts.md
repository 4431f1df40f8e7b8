# The Rust client's time drifted while block time ran slow

**Found by** a developer, by reading. A long-running command signed ever longer lifetimes, and `tx submit` ended its
wait for `--valid-from` before the transaction was valid.

**Cause.** The client measured its clock's offset from block time only when it selected a node.

**Fix.** Each fresh answer at a new height sets the offset. An answer at a known height can come from a cache, and does
not. `tx submit` reads the time again when its wait ends.

**Cost.** An answer that takes over 2 s shortens lifetimes by that time, until the next one.

**Test.** `time_follows_fresh_answers_while_block_time_returns_to_the_clock` and
`submit_waits_for_block_time_that_falls_behind_the_clock`.
