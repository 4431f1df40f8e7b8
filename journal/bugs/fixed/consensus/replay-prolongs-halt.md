# A halt for emptied producers grows with the chain, and the 21-producer audit fails on a slow machine

Status: fixed.

**Found by** the promise audit with 21 producers at 4,000 transactions a second, on 27a820d and 32 Intel Xeon cores. Every fault ended
within its limit, and the checker found one violation: 209,444 of the load's 4,001,562 transactions were not seen final by their
expiry. The other 20 promises had no violation.

**Cause.** A producer keeps every block by default, so an emptied one replays from genesis before it votes. The audit's 33 nodes have one
worker thread each. `wipe_all_producers` halted the chain for 132 s, `wipe_disk_without_quorum` for 81 s and `accumulate_backlog` for
16 s, with under 20 s of blocks between them. The transactions live for 240 s. Afterwards the machine was saturated, and blocks held at
most about 10,000 transactions in the fair order, not the oldest first. The audit passed on f1dbf45, and on release 0.3.0
on a machine that needed 45 s for a recovery of `change_producers_and_lose_disks`, against about 95 s here.

**Attempts.** [Ending a flood of polls](emptied-producers-flood-polls.md) brought each recovery within its limit, but not their sum.
The replay is as fast as in 0.3.0. More worker threads would shorten only the second halt, because 21 replays already use every core.
Starting from a snapshot by default would end the dependence, but emptied producers would then no longer hold the history. Neither was
built, and the audit is unchanged.

**Fix.** A producer [votes from a snapshot and fetches its history afterwards](../../../decisions/network/snapshot-then-backfill.md). A lost disk also
no longer waits the 4 s that are meant for a disk that can be a backup.

**Test.** `lost_disks::halt_for_an_emptied_producer_does_not_grow_with_the_chain`.
