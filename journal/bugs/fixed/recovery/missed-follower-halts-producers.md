# While a follower that missed a recovery ran, one producer's restart stopped every producer

**Found by** a tester of recovery.

**Symptom.** A chain of 1,500 blocks resumed at 700 with the same network key, and a pruned follower that had not been
emptied returned. The four producers stayed ready until one restarted with its disk intact. Then all stopped with
`has_diverged`, and stayed so after the follower had stopped and all had restarted. No block was lost.

**Cause.** Verifying a peer's header also recorded it as the highest, even if it was
[of another branch](abandoned-snapshot-replaces-blocks.md). The restarted producer passed that certificate to the
others. The follower kept offering its branch, although it had seen the resumed one.

**Fix.** A peer's header and epoch boundaries are verified apart, and recorded only if they contradict nothing. A node
that has verified a branch with a later slot offers neither its header nor its blocks. A starting producer gives its
rejoin gate a peer's certificate only after it has asked its seeds.

On real processes, the restarted producer now stays ready. If the follower lacks the fix, or has not reached the
resumed chain, only the producer that meets it stops, with evidence, and the other three continue.

**Rejected.** A node could ignore every branch with earlier slots. A fork by volume snapshots looks the same, and a
node that sees two final branches has to stop.

**Failed attempt.** A separate round of handshakes with the seeds at a producer's start. With it,
`distant_producers_carry_the_peak_load_with_and_without_a_halt` exceeded its latency limit. The existing survey serves.

**Cost.** After a fork by volume snapshots, a node with the replaced blocks still stops with evidence, but then no
longer stops a producer that restarts.

**Test.** `abandoned_branch::starting_producer_reports_an_abandoned_certificate_without_adopting_it`,
`follower_that_has_met_the_resumed_chain_offers_nothing_to_other_nodes` and
`lost_disks::follower_of_an_undone_epoch_withholds_its_blocks_and_stops_no_restarted_producer`.
