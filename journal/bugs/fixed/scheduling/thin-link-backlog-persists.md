# On thin links, a pause of 2 s left a backlog for as long as the load lasted

The [network review](../../../reviews/network-review.md) found it, and a stress tester reproduced it: 7 producers at 20 Mbit/s and 1,500 a second had a median latency of 16 s half a minute after the pause.

**Cause.** A backlog made leaders send large chunks at once. Votes queued behind them, views were lost, and each new leader was sent the backlog again. The queues
also made near peers count as distant, whose datagrams were then repeated over TCP.

**Attempt (fbe3ab4).** A leader paces its stream at twice the rate that the links have delivered. A peer stays near for 10 s after a short round trip. An acknowledgement restarts
the timeouts of later datagrams. A producer forwards half as much of its backlog without credit.

| Attempt, one devnet run each | Missed slots | Normal latency again after |
|---|---|---|
| No change | 42 | Never |
| Chunks of 32 KiB | 27 | Never |
| The same, and peers stay near | Not recorded | 12 s, but never in the simulation |
| Pacing | 4 | 4 s |

That [made calls expire on distant links](pacing-caps-distant-links.md) without any fault, so it was undone.

**Fix.** The same pacing and smaller credit apply only from the moment when no block has arrived for 1 s, until 64 blocks later, and
never if the quorum's shortest recent round trip exceeds 200 ms. The tester's case missed 4 slots, with a p99 of 3.6 s.

| Variant, 8 simulated runs each | Missed slots |
|---|---|
| No pacing | 19 to 26 |
| After two lost views (4 runs) | 12 to 20. The first large block has already congested the links |
| After one lost view | 5 to 14. The draft from before the loss is not paced |
| After a stall, at a rate for the slot less a round trip | 3 to 19 |
| After a stall, with the full credit | 4 to 12 |
| After a stall, with half of the credit (chosen) | 5 to 7 |

The higher rate did not help at 160 ms either, where the median after a halt was 7.3 s against 1.2 s. Hence the limit on the round trip.

**Cost.** After a stall, blocks grow over a few round trips. With producers 95 ms apart at 5,500 a second, the simulated p99 after a
halt of 6 s rose from 7.1 to 9.1 s. A link that really becomes long uses TCP for 10 s. Links that are both thin and longer than the
limit [keep the bug](long-thin-links-keep-backlog.md).

**Tests.** `backlog_after_a_pause_drains_under_the_same_load`, `only_the_blocks_after_a_stall_are_paced_unless_the_quorum_is_very_distant`. `near_peer_becomes_distant_only_if_its_round_trip_stays_long`
and `message_behind_an_acknowledged_one_gets_a_new_timeout` cover the transport.
