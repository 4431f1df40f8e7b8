# Each skipped turn leaves the slowest voter of a bare quorum idle

Status: open. [The other causes](../fixed/scheduling/bare-quorum-falls-behind.md) of its idle time are fixed.

**Found by** a model that ran 21 producers in four regions at 40,000 calls a second, without the region of six. The quorum then needs a host that has 40% of its time. On slower processors that host replayed 36,000 to 40,000 calls
a second while it had any, and the chain carried about 33,000. The backlog grew to 20 s, and nodes refused calls. One run, before the fixes for fetches and for the storage budget.

**Cause.** A voter votes for a block while it still replays it, so the next stream joins its queue in time. It cannot do that for a skip: the engine signs a nullify vote only in its current view, which it enters after the parent's replay.
Each run of skips therefore empties its queue, for a round trip and about 130 ms for each view. That run had five to seven skips in a rotation, about 12% of the time. Six absent and four busy producers compete for six substitutes.

**Not tried.** A nullify vote ahead of the engine would bypass its journal, which prevents a conflicting finalize vote after a restart. More substitutes would leave two schedules fewer than `f + 1` common leaders.
A moderately busy producer without a substitute could lead instead of declining: [the simulation](../../decisions/node/bare-quorum.md#results) suggests that its turn costs less than its skip.

**Test.** `known_issue_skipped_turns_cost_the_slowest_voter_of_a_bare_quorum_no_replay_time`. That voter needs 94% of its time, and p99 stays at 3 to 4 s. At 88% the backlog drains.
