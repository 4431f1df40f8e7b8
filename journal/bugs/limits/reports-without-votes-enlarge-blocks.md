# Faulty producers that report fast replay and withhold some votes make those blocks too large for a slow quorum

Status: a [stated limit](../../../docs/reference/limits.md). Release 0.4.0 (4ac163fe) has the expected-failure tests that show it.

The work on [block sizing](../../decisions/node/block-sizing.md) found it by reading. The released program cannot play such a producer, so only the model of the voters shows it: with six such
voters and six that are five times slower, a full block takes the real quorum longer than the certification timeout. Safety is not affected.

**Cause.** A leader sizes its block for the fastest quorum that reports, and cannot verify a report.

**Attempt.** [Leaving out late voters](../fixed/consensus/non-voters-count-as-fast.md) ends it after `f + 1` missing votes in a rotation. Producers that vote for all other blocks can
still enlarge that many, and those of views without a notarization, whose votes are not rated.

**Why no complete fix is possible.** Take 21 producers, of which group A has 6 that report fast replay, and group B has 6 that report slow replay. Either A is faulty and
will withhold its votes, or B is faulty and lies. Until the seal, the leader gets the same messages in both cases, so it builds the same block. If that is small enough
for B in the first case, then 6 faulty producers can shrink every block at will in the second, which denies service for good instead of for one block.

**Test.** `known_issue_voters_that_report_without_voting_enlarge_no_block`.
