# A path that waits for the disk for over 1.5 s after its draw can be cancelled

Status: open.

It remains of [the slow disk's bug](../fixed/draws/slow-disk-cancels-loss.md).

**Symptom.** After 1.5 s, or 512 accesses that waited, the run ends as `time_exceeded` at its next safepoint. If it
reaches none, it can lose its view or is abandoned after 3 s, and then draws again. So does a draw whose leader's disk hangs.

**Cause.** Voters cannot tell a leader that waits for its disk from one that has failed, and only some outcomes may
read the disk. Any finite timeout so cancels the slowest outcomes, and without one a single disk stops the chain.

**Attempts.** Limits of 4 s for the run and 12 s for the view were fair at 300 ms for each read, but
[let a player stop finality for 12 s](../fixed/draws/extension-stalls-chain.md). The gain is bounded instead: after two such
waits, a node runs no call of the action for 256 blocks. With 1 s for each read, the longer limits and a suspension
after the first wait, 3 of 400 flips won and 397 expired without a receipt.

A tester counted 53.0% wins in 4,775 flips around hangs of all four disks. Each hang explains one loss that is drawn
again, or at most 51%. Forty more runs of that script, with the present limits, gave 3,530 wins and 3,486 losses,
or 50.3%. No other cause was found.

**Test.** `known_issue_reads_beyond_the_longest_extension_cancel_a_draw` is expected to fail.
`second_draw_that_the_disk_has_cancelled_suspends_its_action` shows the bound.
