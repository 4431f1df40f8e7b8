# A path that waits for the disk for over 1.5 s after its draw can be cancelled

It remains of [the slow disk's bug](slow-disk-cancels-loss.md).

**Symptom.** After 1.5 s, or 512 accesses that waited, the run ends as `time_exceeded` at its next safepoint. If it
reaches none, it can lose its view or is abandoned after 3 s, and then draws again. So does a draw whose leader's disk hangs.

**Cause.** Voters cannot tell a leader that waits for its disk from one that has failed, and only some outcomes may
read the disk. Any finite timeout so cancels the slowest outcomes, and without one a single disk stops the chain.

**Attempts.** Limits of 4 s for the run and 12 s for the view were fair at 300 ms for each read, but
[let a player stop finality for 12 s](extension-stalls-chain.md). The gain is bounded instead: after two such
waits, a node runs no call of the action for 256 blocks. With 1 s for each read, the longer limits and a suspension
after the first wait, 3 of 400 flips won and 397 expired without a receipt.

A tester counted 53.0% wins in 4,775 flips around hangs of all four disks. Each hang explains one loss that is drawn
again, or at most 51%. Forty more runs of that script, with the present limits, gave 3,530 wins and 3,486 losses,
or 50.3%. No other cause was found.

**Fix.** See [no time stop after a draw](../../../decisions/scheduling/no-time-stop-after-a-draw.md). No clock ends an action within its reservation after its draw, and no view ends because its block is slow. A draw is lost only
if one read hangs, or if its block outlasts the view's timeout of 20 s, which needs a disk far below the minimum hardware.

**Tests.** `slow_reads_do_not_cancel_a_draw`, with up to 20 s of reads, and the simulation's `slow_reads_cancel_no_draw`.
