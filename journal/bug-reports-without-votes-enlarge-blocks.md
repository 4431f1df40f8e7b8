# Faulty producers that report fast replay and do not vote make blocks too large for a slow quorum

Status: open.

The work on [block sizing](block-sizing.md) found it by reading. The released program cannot play such a producer, so only the model of the voters shows it: with six such
voters and six that are five times slower, a full block takes the real quorum longer than the certification timeout. Safety is not affected.

**Cause.** A leader sizes its block for the fastest quorum that reports, and cannot verify a report.

**Why it is open.** Sizing for `f` more voters lets one slow or lying producer shrink every block. Counting only recent voters fails against producers that vote for all blocks but the large ones. Neither was built.

**Test.** `known_issue_voters_that_report_without_voting_enlarge_no_block`.
