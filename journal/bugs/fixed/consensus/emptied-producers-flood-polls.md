# Emptied producers flood each other with polls while they catch up

**Found by** the promise audit with 21 producers, on 264115a. In `wipe_all_producers`, the emptied producers replayed 9 to 14
blocks a second, and had not reached height 1,561 at the limit of 120 s.

**Wrong guesses.** The replay had not become slower: with one worker thread, a follower took 11.2 and 11.6 s for 205 blocks of
2,000 transactions, and 11.3 and 11.7 s on release 0.3.0. Nor had the fixes lengthened the chain much: with 4 producers and 100
transactions a second, the audit's faults took 275 s, and 270 s on 0.3.0, which has one protocol switch less.

**Cause.** A profile showed that the emptied producers spent as much time on small mesh messages as on the replay. A producer
that polls answers a peer's request with a request of its own, unless that peer has replied. `DiskLost` does not count as a
reply, so two emptied producers exchanged requests without end, and each retry started another such exchange. Release 0.3.0 does the same.

**Fix.** Only the retry timer asks a peer that has answered `DiskLost`. No other message of the control channel is answered with a request.
On an idle chain with 21 emptied producers, each uses 8% of a core, against 23% before, 20% on 0.3.0 and 3% for a producer that votes (one run each).

The unchanged audit then got through all of its faults on 27a820d, on the same 32 Intel cores. `wipe_disks` took 22 s instead of 64, so the
chain was shorter, and the 21 producers replayed its 1,262 blocks in 102 s. That is one run, and it [failed for expired transactions](replay-prolongs-halt.md).

**Cost.** A peer that has regained its vote is asked up to 50 ms later.

**Test.** `lost_disks::emptied_producers_poll_each_other_only_at_the_retry_interval`, which counted 21,203 requests without the fix and allows 1,440.
