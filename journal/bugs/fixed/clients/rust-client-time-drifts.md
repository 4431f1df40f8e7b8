# The Rust client's time drifted while block time ran slow

**Found by** a developer, by reading. A long-running command would sign ever longer lifetimes.

**Cause.** The client measured its clock's offset from block time only when it selected a node.

**Fix.** Each fresh answer at a new height sets the offset. An answer at a known height can come from a cache, and does
not. `tx submit` makes no request while it waits for `--valid-from`, so a long wait can still end early. In one
run with block time 15 s short, it succeeded all the same.

**Cost.** An answer that takes over 2 s shortens lifetimes by that time, until the next one.

**Test.** `time_follows_fresh_answers_while_block_time_returns_to_the_clock`.
